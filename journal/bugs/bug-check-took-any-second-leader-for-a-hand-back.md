# The checker took any second leader for a stock election's hand-back

**Seen.** In forged evidence a worse grandmaster, or an amplifier, led beside the successor for 1.5 s and then gave up. `corvane check` passed it.

**Found by.** A reviewer of the fix for [a hand-back that was called two leaders](bug-check-blames-a-stock-hand-back.md).

**Cause.** That fix started the 2 s again for any second leader.

**Fix.** The newcomer must be a grandmaster, and must still lead when the overlap ends. If it does not, the overlap is judged by the first 2 s.

**Cost.** None. The manifest still has no priorities, so a worse grandmaster that takes the lead and keeps it passes.

**Test.** `test_two_may_lead_after_an_election_only_in_a_stock_elections_one_handover`. It used to expect that a newcomer which gives up passes.
Its five cases now forge a real handover, and two more expect that one and an amplifier to be caught.
