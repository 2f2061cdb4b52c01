# A controller that had been cut off said that every route was failing

**Seen.** After 6 s with both cables pulled, the verdict was "Failing, 32 routes failing" for 5 s. No route had a gap.

**Found by.** An independent test of the console.

**Cause.** The monitor waited for the nodes after a start or a stall, but not after deafness. It judged at the first report, when every other node still seemed silent. Its own alarm then held the verdict for 5 s more.

**Fix.** It listens again for 1.6 s from the first report, and its alarm ends with that report.

**Cost.** A plant that powers up after its controller is Unknown for up to 1.6 s longer.

**Test.** `AControllerThatWasCutOffListensBeforeItJudges`, and `test_a_controller_that_was_cut_off_goes_from_unknown_to_protected`.
