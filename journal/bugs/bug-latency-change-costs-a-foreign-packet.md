# A change of latency cost a foreign stream one packet

**Seen.** A stream whose packets straddle ours lost one at each change, which was reported as a gap.

**Found by.** A tester of the clients and connectors, on real processes.

**Cause.** Its recutter was made afresh, and forgot the packet that it had begun.

**Fix.** The recutter is resized. It keeps its newest packets and what it knows of the sender's clock and format.

**Test.** `ForeignRestart.AChangeOfLatencyLosesNoSampleThoughOurPacketsStraddleTheirs`.

**Cost.** Up to 256 packets are copied for each foreign stream at a change of latency.
