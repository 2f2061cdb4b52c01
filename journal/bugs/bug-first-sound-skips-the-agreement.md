# Outputs began apart when a poor grandmaster was first reached

**Found by.** The swarm (`--voters --sick-leaders --stock` 77400233), and a reviewer of the fixes to the clocks.

**Seen.** Amplifiers on sound links began up to 470 µs apart, and echoed for up to a second. All said that they were unlocked.

**Cause.** Neighbours agree on a first course only while their clocks are not set. With an error under about 360 µs the clock was set in the turn that brought the first time. Such a node began at once, on its own estimate or on a proposal that the others then dropped.

**Tried.** Going on with an agreement once it has begun does not mend it. Agreeing whether or not the clock is set does, but a device then has a clock and no sample clock for 125 ms, and 4 of 120 `--harsh` nights had a gap that was not reported.

**Fix.** A node with a poor estimate and an accurate link sets its clock only once the agreement is over. On the plant that showed it, 26 nights of 100 broke `align`, and now none does.

**Test.** `CommonCourse.IsAgreedBeforeClocksAreSetByAPoorGrandmasterThatIsReachedLate`.

**Cost.** Such a node's first sound comes about 125 ms later. One with a good estimate does not wait.
