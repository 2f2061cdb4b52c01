# A thawed sender knocked packets out of another's stream

**Seen.** At 20 ms of latency a desk with 70 streams was paused for 50 ms. Its backlog overflowed a recorder's ports on both networks, and another sender's stream lost 1 or 2 ms.

**Found by.** A tester of the core.

**Cause.** A sender caught up at ten times its rate, and admission leaves a tenth of a link.

**Fix.** After a pause that was longer than the latency, a device's audio has a head start of 128 KiB or 4 ms, and then catches up 10% or 80 Mb/s faster than it sends. Its oldest packets go first, so a backlog that can be played still is.

**Cost.** A heavy sender's margin returns more slowly: at 700 Mb/s, in nine times the length of the pause. One stream of eight channels catches up much as before.
A shorter pause is made up at the old speed: a tester of the first fix, which paced those too, lost half a second to two of them. That could still overflow a port, until [a sender was told its room](../catching-up.md).

**Test.** `SharedLinks.AThawedSenderCatchesUpWithoutOverflowingAPort` and `ASenderHasCaughtUpOnAShortPauseBeforeTheNext`.
