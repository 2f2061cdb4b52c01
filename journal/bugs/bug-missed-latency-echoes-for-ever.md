# A rack that missed a change of latency echoed until a controller told it

**Seen.** A rack and its sender both missed the change, and the controller died. The rack played 50 ms from its neighbours, without end.

**Found by.** A review of the checker.

**Cause.** A rack learnt a change only from its controller or its senders. A foreign sender tells nothing.

**Fix.** Once the latency has ever changed, one device repeats that every 200 ms, and a rack follows a neighbour as it does a sender.
It ignores a change from before its own table was confirmed, which must be another history's. A rack that may have missed a latency of its own now marks its foreign routes too.

**Cost.** Five small datagrams a second on each network. A box that returns from a fork with a later change moves every rack to that latency, together and marked, until the fork is ended.
A rack that hears no control traffic at all [still echoes](../receiver-limits.md).

**Test.** `LatencyEdits.ADeviceWhoseSenderMissedTheChangeTooLearnsItFromANeighbourWithNoController`.
