# A stall of control across a cue overflowed the ring

**Seen.** Control stalled for 1.2 s at a latency of 1.5 s, behind a switch that floods. An output that the cue did not touch lost 0.57 s.

**Found by.** An independent test.

**Cause.** The lanes [left packets unread](../reading-a-backlog.md) for almost the latency. A ring is sized for the rack's own streams, and held 385 ms.

**Fix.** A lane gives up the hold once a ring or a socket is three quarters full, but not within 10 ms of its own stall. We did not choose a half, since a rack that stalls for half its latency would then often miss a cue.

**Test.** `AStalledControl.HoldsNoMorePacketsThanTheRingsHaveRoomFor`.

**Cost.** That cue is late, and is reported so. A stall of the whole rack still loses what its ring cannot hold.
