# A route's first 200 ms of gap went unreported

**Seen.** After a restart, 181 packets were lost on both networks, and none was reported.

**Cause.** A route began with its first packet, since a receiver could not tell a loss from a sender that had not
started.

**Fix.** A sender sets the RTP marker in its first audio packet. A route that was patched before show time, and whose
first packet has no marker and comes after over 5 ms, reports the whole wait.

Video says the same in a header extension. A foreign sender cannot say it, so its wait is always reported.
In the sim and in lockstep the checker now allows only the 107 ms in which a device joins its streams, and the wait for a sender that has captured nothing.

**Test.** `Gaps.InARoutesFirstMomentsAfterARestartAreReported`, `Gaps.InTheFirstPicturesAfterARestartAreReported` and
`Foreign.WhatIsLostBeforeTheFirstPacketOfAStreamThatHasBeenJoinedIsAGap`.

**Cost.** One marker bit on the wire, and eight bytes in a camera's first packet. If the marked packet is lost, the silence before it is reported too.

**Checked.** An independent reader patched a route onto a silent output while its stream was cut, and the loss went
unreported. That is mended: `Gaps.InTheFirstMomentsOfARouteThatIsPatchedOntoASilentOutputAreReported`. A display that
restarted lost 141 ms of pictures, and reported only the one that was cut in two. That is mended too.

Another took the fix for pictures out, and `Gaps.InTheFirstPicturesAfterARestartAreReported` failed.
