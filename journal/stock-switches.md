# Behind other makers' boundary clocks

## The problem

Behind ptp4l boundary clocks a takeover was reported to take 19 to 139 s. `bench/stock-switches`, on the build before this work, gave 24.3, 25.4 and 26.5 s.
Each host relayed the leader's dataset from red to blue. Among our own clocks a path trace and the pulse's age end such a loop, but a stock switch drops
both. So the dead leader's dataset went round until `stepsRemoved` reached 255. The same run showed a leader that said `no-source`, since no
neighbour of ours answered it, and devices whose clocks had been set to a time that then changed by 37 s.

## Ending the loop

| Option | Verdict |
|---|---|
| Ask for a path trace or `masterOnly` on the switches | Reported at 2.2 s. But neither is a default, and the venue may not let us. |
| Hosts never serve on the other network | No loop. But when the leader loses its blue cable, blue runs on a switch's own time, and a device that then loses red leaves show time. Not built. |
| Relay with `stepsRemoved` 255, which stock clocks discard | Not built. A Signaling hides the claim without a false Announce, and the [profiles](profiles.md) needed one anyway. |
| **A host announces itself or nothing** | Chosen. A backup still carries time across, under its own identity. It does so only from a better dataset than its own, so time cannot loop either. |

It applies only in a stock election. In ours no stock clock is followed, so there was no such loop.

## Speed

Seconds from the kill until every switch and follower names the backup: the median and the worst of ten. ptp4l 3.1.1, ST 2059-2's intervals, 32 cores with a
load of about 70. The switch with the lowest identity leads in between, so the order of identities matters.

| Grandmasters | Lowest identity | Ours | ptp4l grandmasters, our devices | ptp4l throughout |
|---|---|---|---|---|
| core | core | 1.10, 1.24 | 1.39, 1.50 | 1.54, 1.61 |
| core | near | 1.21, 1.41 | 1.64, 1.75 | 1.77, 1.93 |
| core | far | 1.21, 1.35 | 1.60, 1.72 | 1.77, 1.94 |
| edges | core | 2.02, 2.28 | 2.37, 2.50 | 2.42, 2.59 |
| edges | near | 2.83, 3.14 | 3.10, 3.41 | 3.15, 3.41 |
| edges | far | 1.60, 1.70 | 1.65, 1.96 | 1.87, 2.26 |
| core, AES67's intervals | core | 8.91, 10.84 | 11.64, 12.05 | 10.87, 12.37 |

With the grandmasters on the edges, `near` has the leader and `far` the backup. Each of our takeovers under ST 2059-2:

```
core  core  1.24 1.09 1.05 1.09 1.23 1.08 1.17 1.23 1.10 1.02
core  near  1.28 1.41 1.28 1.24 1.18 1.07 1.15 0.92 1.01 1.35
core  far   1.26 1.05 1.29 1.26 1.03 1.35 1.17 1.14 1.30 1.14
edges core  1.85 1.79 2.28 1.92 2.20 2.23 2.04 2.25 1.99 1.99
edges near  2.70 2.88 2.78 2.83 2.88 2.69 2.90 2.84 3.14 2.62
edges far   1.57 1.70 1.38 1.42 1.65 1.47 1.62 1.59 1.68 1.62
```

Our sound was bit-exact in every run, at a latency of 500 ms. With the grandmasters on the edges, ports must turn round, and each waits out `PRE_MASTER` and then
a qualification. Those are the switches' own timers, and **2 s is met there only when the backup's own switch has the lowest identity**.
Our grandmasters were quicker than the all-ptp4l plant in every row. Our devices under ptp4l's grandmasters were
not, at AES67's intervals, where the switches' random timeout alone spreads over 2 s.

The alarms were all true. Each kill raised `Grandmaster main is lost`. For the 3 s in which it came back there were `Clock not set yet at main` and `No backup grandmaster`.
Where a switch led for over a second or so, there was `No grandmaster is heard`.

Earlier runs, with random identities in each plant, and Announces 125 ms apart after a change:

| Grandmasters | Ours | ptp4l grandmasters | ptp4l throughout |
|---|---|---|---|
| core | 1.16, 1.39 | 1.41, 1.53 | 1.78, 1.96 |
| core | 1.27, 1.59 | 1.62, 1.80 | 1.81, 1.99 |
| core | 1.20, 1.58 | 1.70, 1.76 | 1.71, 1.87 |
| edges | 2.25, 2.48 | 3.08, 3.45 | 3.21, 3.48 |
| edges | 3.11, 3.34 | 3.05, 3.28 | 2.52, 2.79 |
| core, AES67 | 8.87, 10.24 | 12.25, 13.37 | 14.74, 15.54 |

The two runs on the edges contradicted each other, which is how we found that the identities matter. With the order fixed, ours against ptp4l's medians were
2.15 and 2.69, 3.06 and 3.38, and 1.71 and 1.97.

How a backup gets qualified, in the model of `tests/timing/stock_switch.cpp`, over 300 seeds each:

| | Both on the core | Backup on an edge | Both on edges |
|---|---|---|---|
| Three Announces 125 ms apart | 1.21, 1.58 | 2.39, 3.50 | 3.08, 3.87 |
| The backup [always announces](../experiments/stock-switches/backup-always-announces.patch), even from a slave port | 1.99, 2.27 | 2.65, 3.15 | 2.90, 3.60 |
| **Three Announces at once** | 1.17, 1.45 | 2.20, 3.19 | 2.99, 3.71 |

We expected the second to win. Behind real ptp4l its medians were 1.12 on the core, and 2.51, 3.08 and 2.48 on the edges. Probably the switch turns to the backup without
a word, and the backup then waits for its own timeout before it serves. That could be mended, but a slave port that announces is outside IEEE 1588.

## What the model showed, and ptp4l could not

A ptp4l that may not steer serves the machine's clock, whoever its master is. So the benchmark hides every fault of *time*. The model's switches have their own
times and a servo, and its first run failed: devices were 1 s out, and slewing.

| Fault | Now |
|---|---|
| At power-up each network is led by a switch, with its own time. Devices set their clocks by the first that they heard. | A default dataset sets no clock. |
| A switch announces a new grandmaster before it steps to that one's time. We forgot the link's model at the Announce, too early, and set clocks by the old time. | The model restarts when the time steps. A clock is set after 3 s without a step. That figure is a guess at real servos. |
| A device that lost such a switch led itself, and set its clock then. | Only a grandmaster's time sets a clock. |

These were found by reading, and have tests there too. A restarted leader's Syncs would steer a switch that had not yet timed it out. A grandmaster at its default priorities tied with a switch,
and lost on identity: it now states a variance. And it would adopt 1970 from a switch that was never set. 3,000 seeds of a dozen random restarts, pauses and
unpluggings of the grandmasters then kept show time within 5 µs of its course.

## What "locked" means there

No vote or lease crosses a stock switch. We considered carrying them in management messages, which ptp4l forwards, or in the control plane. That would stop two islands from both saying locked. It would
not bound the switches' own errors, and it is not built. What we could do without votes: an island that has no grandmaster no longer says locked, each
switch adds 50 ns to the bound, and `corvane plan` says what is left.

Following a stock switch automatically in our own election was rejected. Its Announces are unsigned, so anyone could then give time to a show that has keys.
The crew must name the switches' domain in any case, and `ptp_profile` does both.

## The benchmark's own faults

Redirecting PTP from a host's cable to ptp4l kept the sender's socket with the frame, so it got two stamps, and its port kept faulting. A copy is passed on instead. Switch ports
that shared an address dropped one another's messages.

## Again, on idle machines

At `66d70f2`, ST 2059-2, ten takeovers each; median and worst. Sound was bit-exact throughout.

| Grandmasters | Ours | ptp4l grandmasters, our devices | ptp4l throughout |
|---|---|---|---|
| on the core | 1.11 s, 1.29 s | 1.70 s, 1.82 s | 1.79 s, 2.00 s |
| on two edges | 2.13 s, 2.46 s | 2.36 s, 2.53 s | 2.56 s, 2.73 s |

A first attempt gave no figures, because its virtual machine was lost during the run, for a reason that is not known.
