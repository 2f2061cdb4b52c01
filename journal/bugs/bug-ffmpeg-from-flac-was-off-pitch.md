# A feed from ffmpeg playing FLAC was up to 1% off pitch

**Seen.** About one start in eight played flat or sharp for ten seconds, and some fell silent.

**Found by.** An independent test.

**Cause.** Ten recordings of ffmpeg's arrivals were replayed through the tracker, each at 800 phases and starts. They showed three things, of which only the last had been guessed. ffmpeg pauses for 1.5 s after its first block. It sends its last blocks a block sooner. And a window's end can cut one of its bursts of 104 ms. The first two are steps of the lag, and least squares across a step was taken for a proved rate.

**Fix.**

| Each on top of the last | Replays of 8,000 that were over 1,200 ppm off |
|---|---|
| Before | 3,439 |
| A slope that does not fit the points, or is not needed by those that are left, proves nothing. One late point is always left out | 263 |
| A window that has only the start of a burst runs on into the next | 64 |
| A fall of the lag must be as straight as a rise | 0 of 7,200 |

**Cost.** A sender on a timer that is fast by over 200 ppm is believed as late as a slow one. Each packet of a feed has one more comparison.

**Test.** `ALongBlockSender.PlaysAtItsTruePitchFromItsFirstPauseToItsLastBlocks`.
