# The checker took the show's latency from a disk that the plant did not follow

**Seen.** One box had its disk from an earlier plant, with an applied latency of 8 ms. The plant rightly played at 4 ms, and `play` was called broken. So it was in lockstep, after a wall-clock rehearsal with an apply and a lost store: the checker expected the rehearsal's 300 ms.

**Found by.** A tester of [an earlier fix](bug-second-night-after-an-apply.md), on real processes.

**Cause.** The launcher takes the latency of the highest version on any one disk. It does not ask whether that history wins, nor whether that latency was a rehearsal's.

**Open** (`check-takes-a-latency-from-an-old-disk`). That fix made it. The checker would also accept that latency if the plant wrongly took it.
