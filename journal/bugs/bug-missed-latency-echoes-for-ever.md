# A rack that missed a change of latency echoes until a controller tells it

**Seen.** A rack and its sender both missed the change, and the controller died. The rack played 50 ms from its neighbours, without end.

**Found by.** A review of the checker.

**Cause.** A rack learnt a change only from its controller or its senders. A foreign sender tells nothing.

**Fix.** A device that has seen the latency change repeats its notice. A rack that is behind names the digest of the version that it runs, and follows only if a neighbour ran that very version in its present life.
A box that boots on another history cannot say so. What the rack has learnt lasts until its settings change, so the neighbour may restart.
It is open if every device that knows has restarted before the rack hears it: a box keeps no list of its versions on its disk.

**Cost.** Five notices a second on each network, once the latency has been changed. A rack that may have missed a latency of its own now marks its foreign routes too.

**Tried and undone.** Once the latency had ever changed, one device repeated that every 200 ms, and a rack followed a neighbour as it does a sender.
It ignored a change from before its own table was confirmed. [The patch](../../experiments/neighbours-latency/follow.patch) ends this echo within 1.7 s.
But an independent test of racks, and the black-box tests, showed that it moves racks that were playing steadily:

| Seen | Cause, by reading |
|---|---|
| With the controller up and one forked box on the network, a rack that restarted played for 1 s at that box's 600 ms, then skipped 200 ms: 6 restarts of 6. | The notice comes before the rack has show time, so before it can date its table. A notice does not say which history it is of. |
| A rack that had followed its only informed neighbour went back to 400 ms when that one restarted, and then to 600 ms with 200 ms of silence. | A notice lapses after 1 s, as a sender's claim does. |
| `test_a_night_is_not_judged_by_the_latency_on_one_disk_from_an_earlier_plant[kept]` failed. | Not traced. It too has one disk of another history. |

A notice that never lapsed would mend the second, and make the first last for good. Hence the digest.

**Test.** `LatencyEdits.ADeviceWhoseSenderMissedTheChangeTooLearnsItFromANeighbourWithNoController` and `ALatencyThatWasLearntFromANeighbourOutlastsThatNeighbour`. The case `missed-latency-echoes` shows what is left.
