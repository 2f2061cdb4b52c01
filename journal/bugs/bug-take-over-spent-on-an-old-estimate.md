# An order to take over was lost just after a long cut

**Seen.** A backup was ordered to lead 120 ms after a cut of 20 s had ended. It led for 4 ms, with no quorum, and gave way again.

**Cause.** It still kept its estimate from before the cut, which passed for adopted. A reign with so old a confirmation loses at once.

**Fix.** An ordered takeover waits for an estimate that was measured in the last 2.5 s.

**Test.** `AnOrderToTakeOver.IsNotSpentOnAnEstimateFromBeforeALongCut`.

**Cost.** None.

**Checked.** An independent reader found that the test passed without the fix, and [tightened it](../test-changes-paths-2.md). The fix held on 16 seeds. On 3 of them the order lapsed unused, as the backup had no good estimate within 1.2 s.
