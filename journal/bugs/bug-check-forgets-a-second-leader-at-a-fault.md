# The checker forgets a second leader if any fault comes while it leads

**Seen.** In forged evidence of a stock election, a second grandmaster led beside the successor and then gave up. An amplifier lost power meanwhile, and `corvane check` passed the night.
Without that fault it is caught, and before hand-backs were allowed it was caught either way.

**Found by.** A reviewer of the fix for [any second leader](bug-check-took-any-second-leader-for-a-hand-back.md).

**Cause.** `ElectionJudge::judge` drops `heir_` at every change of reach, and keeps the 2 s that it had started again. So nothing asks whether the newcomer kept the lead.

**Fix.** The heir is kept through a fault, unless that is an order, ends the election, or changes which grandmasters or how many of the voters the heir is joined to.

**Cost.** None. Of 450 fresh stock nights two failed, and both fail in the same words without the change.

**Test.** `test_a_fault_elsewhere_does_not_excuse_a_second_leader_that_gives_up`, in which a real handover still passes.
