# Deployed nodes in real time starved their own network

**Seen.** On 12 virtual machines, with the units as `deploy` wrote them, paths stalled for up to 3.9 s. The same plant at ordinary priorities stalled them for 0.15 s at most.

**Found by.** [Runs on real machines](../real-machines.md), which had until now gone round it with an option of the bench.

**Cause.** A machine's 20 to 90 nodes wake at one instant. In real time they then hold every core, and on a host that is slow just then, for most of the time.
What carries the trunks is an ordinary thread: a tunnel there, and elsewhere a VPN's or the kernel's own. A thread of that kind in the probe was up to 406 ms late, against 48 ms.

**Fix.** Where a machine has more nodes than cores and no card, `deploy` gives them an ordinary policy at nice -10. Its two switches stay in real time. `bench/machines/serve` reads the units, and has lost `--crowded`.

**Test.** `test_systemd_accepts_the_units_and_only_controllers_get_the_shows_key`, which now expects that of its crowded machine, and real time of the others.

**Cost.** Other programs on such a machine can delay its nodes. That was not measured, nor were short latencies on machines that are not shared.
