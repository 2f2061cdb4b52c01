# A latency for each receiver

In-ears want 1 ms, a PA across a field needs 4, and a recorder is safest at 50. A show had one latency, and more leaned on that than the
receivers: senders tell it in their packets, skip by it after a stall, and the checker's margins used it.

## What senders tell

A sender's claim lets a device with an old disk find the show's latency. It cannot carry every device's, so it still tells only the show's,
and a device with its own follows that claim without playing by it.

A device that missed a change of its own latency would then be wrong and say nothing. So a change of any latency is recorded as the show's change,
from its latency to the same latency if need be. A device whose settings are older marks its sound, if it has a latency of its own or the show's did not move.
That needed no new bytes, and gave the apply its recorded sample for nothing. The cost is a false mark on a PA amplifier that missed a change to the in-ears,
until a controller reaches it. It misses one case: a device that was to gain its own latency, when the last change also moved the show's. That one plays with the PA.

## After a sender's stall

| The backlog that is sent | The recorder | In-ears and the PA |
|---|---|---|
| what the show's latency holds | loses all but 4 ms, so its 50 buy nothing | fine |
| what the longest holds, oldest first | whole | wait behind it: 3 ms more for 30 ms of stereo, and far longer for a heavy sender |
| **new packets first, the skipped ones beside them at the spare rate** | whole | fine |

The first two rows are worked out from the sender's pacing. The third is tested: a freeze of 30 ms cost the recorder nothing, and the in-ears at most 30 ms.
The swarm found its price in 2 nights of 200. A recorder with a backup source sees a hole and then new packets, and selects the backup before the hole is filled.
No sample is lost, so the checker allows it. A sender with under its own rate to spare cannot fill in everything in time.
On a starved host the spare rate was never enough, since every turn skipped again. A second skip in a row now sends the whole backlog.

## `--latency-ms`

To replace every latency would put the recorder at 3.5 ms in the sim. To replace only the show's would make every wall-clock rehearsal with in-ears fail on the host's stalls.
To add the difference to each gives figures that nobody wrote. So it replaces the show's, and is a floor only where it loosens a wall-clock rehearsal.

## The checker

Its margins used the run's longest latency, so one recorder would have excused 50 ms at every output. Those of a route now use its receiver's longest.
We thought of excusing an injected delay beyond a device's own skew window. The 2 ms is the promise's and not the show's, so it stays, and the swarm draws no latency under 3.5 ms.

## A wrong guess

The first run lost one in-ear packet in eight, and we looked for it in the receiver. It was the simulator: it ends a window when the show's *longest* packets are ready,
so a 125 µs packet waited up to 1 ms. It now ends one for the shortest, in shows where a device has its own latency. The budget and admission had the same habit.
