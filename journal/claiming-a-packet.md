# Two lanes, and a packet that is sent twice

**The problem.** A lane says that it has sent a packet only afterwards, since it may stall before the packet leaves. So both lanes sometimes send one. Our receivers drop the copy, but [ffmpeg played it](one-slow-core.md#what-lost).
By our reading of its rule, ffmpeg drops a packet that it has passed, and plays only a copy of its newest.

| Option | |
|---|---|
| Claim a packet, and never send a claimed one | A lane spends most of its turn between the claim and the wire, so a stall there would lose the batch. Not built. |
| Claim, wait a while, and send it anyway | It mends two lanes that wake together. A stall just after the system call still gives the packet twice in a row. Not built. |
| **Claim, and send a packet that is in doubt after its successor** | Whichever copy comes second is then one that ffmpeg has passed. It costs a wait of one packet, in a stall only. |

The wait is at most a sixth of the shortest latency. Where a packet is longer than that, as 1 ms is at 4 ms, nothing is claimed and nothing has changed: each packet must then leave within 1 ms, and its successor does not exist yet. That stays a known issue. So does a card whose period is longer than the wait.

A wrong guess: that the wait should count from the oldest packet in doubt. It is the newest that must not come twice in a row, and seed 12 showed it.

`TwoSendingLanes.*` stalls either lane at every shared access, and on both sides of the wire. Real ffmpeg on a loaded host was not tried again.

**Cost.** One compare-and-swap for each packet of sound from a device with two lanes and such a latency. Others pay a few comparisons a turn.
