# Two lanes sent a packet twice in a row, and ffmpeg played both

**Seen.** On a loaded host.

**Found by.** Our tests with ffmpeg.

**Cause.** A lane could not know that the other had a packet in hand.

**Fix.** [A lane claims each packet](../claiming-a-packet.md), where the latency is over six packets long.

**Cost.** One compare-and-swap a packet.

**Test.** `TwoSendingLanes.SendEveryPacketInTimeAndNoneTwiceInARowWhileEitherOneStalls`.
