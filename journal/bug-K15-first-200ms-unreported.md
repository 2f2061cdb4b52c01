# A route's first 200 ms of gap went unreported

**Seen.** After a restart, 181 packets were lost on both networks, and none was reported.

**Cause.** A route began with its first packet, since a receiver could not tell a loss from a sender that had not
started.

**Fix.** A sender sets the RTP marker in its first audio packet. A route that was patched before show time, and whose
first packet has no marker and comes after over 5 ms, reports the whole wait.

**Open.** Video, foreign streams, and routes that are patched onto a silent output later still begin with their first
packet, so the checker keeps its allowance.

**Test.** `Gaps.InARoutesFirstMomentsAfterARestartAreReported`.

**Cost.** One marker bit on the wire. If the marked packet is lost, the silence before it is reported too.
