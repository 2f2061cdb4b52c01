# The election, and the right to say locked

## The problem

Stock PTP gives the lead to the best priority, whatever its time, and lets each side of a partition have a grandmaster and
say locked. We promise one show time that outlives every grandmaster, and that two locked devices are within 1 µs.

## What each part is worth

Each was taken out in turn, and the swarm run on seeds 1 to 500. The whole design failed none, and was locked for 79% of
the time in nights that are mostly faults.

| Without | Seeds failed | Worst spread among the locked | |
|---|---|---|---|
| nothing | 0 | 386 ns | |
| votes | 37 | 51 µs | islands both lock, and a flapping backup takes the lead |
| switches and devices that lead when no grandmaster does | 80 | 386 ns | islands drift apart, and a rebooted grandmaster founds a second time |
| pulses passed on at once | 94 | 360 ns | an election took 17 s |
| a survivor's veto on founding | 1 | 386 ns | |
| carrying the inherited error | 0 | 392 ns | locked for 89% of the time |
| shunning failing links; ignoring a deposed leader; recalling round trips | 0 each | up to 413 ns | each has a named test that fails without it |

Carrying the inherited error is the dear one. It costs 2 s of every cold start (sound starts within a second, lock at 2.8 s), and
the swarm never saw it matter, since modelled oscillators are far calmer than the bound assumes. We kept it: without it,
an island in holdover and a newly founded show could both play unmarked, hours apart, and "locked" would rest on luck.

## The lengths

A leader dies at 440 ms, leases last 500 ms and a lock's warrant 750 ms. On paper the first plan gave the warrant 125 ms
beyond the lease. But a follower learns of the votes for one pulse only with the next, so every takeover would have lost
the lock. Longer leases would ride out more loss, but a successor's bound grows with the square of the wait: at 750 ms
drift alone is 330 of the 500 ns. So the club stays locked through a takeover, and towers dips into holdover for up to
0.2 s. Under clock-wars the slowest election was 0.44 s on both, and in the rig.

Leases need votes back within 500 ms. One step for each pulse would take 1.25 s on towers, so a switch sends its ballot up
as soon as it says more than the last. Ballots are sets, since a device votes on both networks.

## What the swarm found

The first 200 seeds passed, and we thought that we were done. The next 3,000 had 23 failures.

| Found | Cure |
|---|---|
| A switch that had just sent a pulse of its own held back the leader's. Down a chain that timed the leader out, with no fault at all. | Pass on every new pulse. |
| A leader heard in snatches was deposed and restored twice a second. | Ignore a deposed leader unless most voters kept answering it. |
| Devices kept going back to a short path between its failures, and lost lock with a sound one at hand. | A failing link costs more than any way round. |
| After a short power cut, a grandmaster founded a new time while a survivor was still waiting its turn to lead. | A survivor that hears a proposal leads at once. |
| On reconnection, a proposal arrived 100 ms before news of the running show. | Voters wait 375 ms before voting to found. |
| A grandmaster founded on votes from just before a partition. A few devices took its time, and the rest founded another, 9 h away. | No clock is set until most voters hold the new time. |
| A preferred grandmaster that flapped held up the founding for 12 s. | Any steady one goes first. |
| Syncs replayed 28 pulses late took the live ones' places. | Keep them in order of arrival. |
| A device booted under 220 ms of one-way delay, set its clock, and had minutes of slewing ahead. | Wait as long as the slew would take. |
| A good clock was steered 4.5 ms away by a path that admitted to that much doubt. | Hold course until our own bound is the wider. |
| Devices locked, lost it and locked again as a grandmaster succeeded a switch. | No lock until the votes are in. |

About once in 30,000 seeds, nearly the whole plant lost power while one device was cut off. It came back milliseconds
from the new time, and lost sound until it had slewed. That has its own page: [founding](founding.md).

Some failures were the checker's, where it asked for more than the promise does. It took no notice of a handover; it held a
plant to one leader at every instant while a link flapped; it blamed a device's return for a lock lost through its absence;
and it gave no time to lock when the lead moved into a sound part, or after a heat beyond the declared rate.
docs/promises.md has the rules as they now stand.
