# A gentle slew held up the meeting of two times

**Found by.** The swarm (`--edits` 71), after [the fix for courses from good estimates](bug-common-course-parts-sound-neighbours.md).

**Seen.** Amplifiers that had just booted fired 56 µs from the rest, over 2 s after a sound path had joined them.

**Cause.** A grandmaster that was cut off had founded a time of its own, and its estimate of that was good. Its first estimates of the plant's time were poor, so it slewed at only 20 ppm, as any node does just after its estimate was good. The nodes that had booted with it began on its course, 370 µs out, and arrived 250 ms later than they could have.

**Fix.** The slew is gentle only if the good estimate was of the present time. Neighbours drop courses of a time that they have left, so there are none to wait for.

**Test.** `TheSwarmFound.ANodeThatLeavesAGoodEstimateOfAnotherTimeSlewsAtFullSpeed`. **Cost.** None seen.
