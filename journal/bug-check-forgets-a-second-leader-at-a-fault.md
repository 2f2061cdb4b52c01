# The checker forgets a second leader if any fault comes while it leads (open)

**Seen.** In forged evidence of a stock election, a second grandmaster led beside the successor and then gave up. An amplifier lost power meanwhile, and `corvane check` passed the night.
Without that fault it is caught, and before hand-backs were allowed it was caught either way.

**Found by.** A reviewer of the fix for [any second leader](bug-check-took-any-second-leader-for-a-hand-back.md).

**Cause.** `ElectionJudge::judge` drops `heir_` at every change of reach, and keeps the 2 s that it had started again. So nothing asks whether the newcomer kept the lead.

**Open.** The case is `check-forgets-a-second-leader-at-a-fault`. Keeping the heir through a fault that does not change its choice has not been tried.
