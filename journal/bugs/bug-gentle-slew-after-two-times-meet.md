# A gentle slew parted outputs when two times met

**Found by.** The swarm (`--edits` 71), and a reviewer of [the fix for courses from good estimates](bug-common-course-parts-sound-neighbours.md).

**Seen.** Amplifiers fired up to 60 µs apart, over 2 s after a sound path had joined them. After one short blackout it was so on 7 seeds in 100.

**Cause.** That fix made a node slew at only 20 ppm for 440 ms after its estimate was good. The first estimates of another time are poor, so nodes that met one slewed gently while their neighbours slewed at full speed. Nodes that had booted meanwhile began on the slow course, and arrived 250 ms late.

**Fix.** The gentle slew is undone. The night that it was made for holds without it, now that [a better course is not refused](bug-better-course-is-refused.md). Keeping it for good estimates of the present time was tried first, and left 1 of those 100 seeds broken.

**Test.** `TheSwarmFound.ANodeThatLeavesAGoodEstimateOfAnotherTimeSlewsAtFullSpeed` and `test_short_blackout.py`. **Cost.** None seen.
