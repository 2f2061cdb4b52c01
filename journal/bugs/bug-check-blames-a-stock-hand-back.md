# The checker called a stock election's hand-back two leaders

**Seen.** About one night in 400 with `--stock --voters --sick-leaders` broke `election`: for 2 ms, seven seconds after a failure, two grandmasters led.

**Found by.** The swarm.

**Cause.** The best grandmaster had recovered, and took the lead back, as a stock election requires. A handover starts the 2 s again, but the checker knew only those that were ordered.

**Fix.** In a stock election, a second leader starts the 2 s again once, if the election had been won and the failure is under 10 s old.

**Test.** `TheSwarmFound.AStockElectionsHandBackIsJudgedAsAHandover`. `test_two_may_lead_after_an_election_only_in_a_stock_elections_one_handover` plants a long, a second and a late one,
and one under the show's election, and each is still caught.

**Cost.** The manifest has no priorities, so the checker does not ask whether the second leader is the better one.
