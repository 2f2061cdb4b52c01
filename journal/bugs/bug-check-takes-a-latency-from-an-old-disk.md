# The checker took the show's latency from a disk that the plant did not follow

**Seen.** One box had its disk from an earlier plant, with an applied latency of 8 ms. The plant rightly played at 4 ms, and `play` was called broken. So it was in lockstep, after a wall-clock rehearsal with an apply and a lost store: the checker expected the rehearsal's 300 ms.

**Found by.** A tester of [an earlier fix](bug-second-night-after-an-apply.md), on real processes.

**Cause.** The launcher takes the latency of the highest version on any one disk. It does not ask whether that history wins, nor whether that latency was a rehearsal's.

**Fix.** The launcher opens the nodes' copies of the show with the plant's keys. It records the latest version, unless most nodes run one that did not lead to it, and settles it for this kind of run as a controller would.
A device whose disk has another latency is recorded as if it had booted from a file with that one, so it may use it only until it has met a controller.

**Cost.** The launcher reads the grandmasters' disks too. If no copy of the winning version can be opened, it still takes the latency from the settings.

**Tests.** `test_a_night_is_not_judged_by_the_latency_on_one_disk_from_an_earlier_plant`, which also plants a device that keeps that latency, and
`test_a_night_in_lockstep_is_not_judged_by_the_latency_of_a_rehearsal_on_the_wall_clock`. Each runs with the store and without.
