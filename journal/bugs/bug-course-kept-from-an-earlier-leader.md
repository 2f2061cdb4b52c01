# A device kept to an earlier leader's course, and echoed beside its neighbours

**Seen.** In `--harsh` 371360057 two amplifiers fired 21 µs apart, over 2 s after a sound path had joined them. On other builds that night broke `play`.

**Cause.** One had led itself while it was cut off. Bad stamps then left that course as its last good one, and for 4 s it counted as good, so it ignored the course of neighbours that heard the new leader well.

In the other form, an output that was keeping its place slewed by 0.75 ms. Its packets then seemed early, which it took for proof that [its sender was on another time](bug-T14-echo-for-minutes.md), and it fell silent.

**Fix.** A course that was kept from an earlier leader counts as good only for 2.5 s after a quorum confirmed it. With no such time, every device of Stenholt sent a course at a takeover behind transparent switches, which cost packets. A packet proves another time only if it is a further millisecond early, which is as far as two sample clocks slew without being renumbered.

**Test.** `CommonCourse.IsPreferredToACourseThatWasKeptFromAnEarlierLeader` and `TwoTimes.OneWhoseSenderIsStillOnTheOldTimePlaysOnThoughTheirClocksSlewAMillisecondApart`.

**Cost.** The delays behind which a late output still echoes span a millisecond more. Clocks that drift further apart than that in a long cut can still silence such an output.

The night is chaotic, and now breaks `play` in a third way: an output that is 10 ms late falls silent by that same rule, though its own clock is too poor to know its place. That was [mended later](bug-late-output-behind-a-delay.md#one-whose-own-clock-was-poor-fell-silent).

Three fresh nights of 920 are listed there too, and are not mended. A fourth form [is mended](bug-route-begins-between-two-renumberings.md): in `--meet blackout` 774000181, with the crew's edits 2 ms later, a route begins in the millisecond
between its receiver's renumbering and its sender's. Its first packet seems to be from another time, and is lost and reported.
