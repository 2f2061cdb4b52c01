# A node on a memory port, and what it costs

## The problem

600 installed nodes must fit 22 cores at 10 ms. On memory ports a device took 6 to 7% of a core, so they would have needed about 40.
`/proc/PID/task/*/schedstat` showed why: an amplifier's first lane woke 1,890 times a second, and each wake-up cost 25 to 30 µs.
`perf` found no hot function. Each function cost about the same, however short, which is what cold caches and page tables look like.
So the work was to wake less often.

## The seam

`NodeRuntime` held its kernel legs by their types, and was the network too. It is now the wiring and control's turns.
`NodeNetwork` holds two `NetworkLeg`s, each lane has a `MediaLeg`, and the kernel's interface and a memory port stand behind both.

| Choice | Why |
|---|---|
| A host's IGMP and ARP are `fabric::HostPort` | The modelled host and the memory leg then cannot differ. |
| The crystal, a port's stamps and the reference come from the probe | The laboratory attaches models, and the node has no code for them. |
| A memory port declares exact stamps | Both ends read one number from the ring. The laboratory adds a PHY's noise. |
| A node whose switch is missing starts with its leg down | That is how it already waits for DHCP, so there is no second way to start. |

## Each change

All figures are % of one core, from 5 s of `schedstat` in a rehearsal at 10 ms. The host was a 32-core virtual machine with a load of 50 to 400.
Two runs of one build differed by up to 15%, and now and then by more, so **trust the counts of wake-ups over the percentages**.
"Side by side" means that both builds ran at once on the same cores.

| Change | Before | After | How |
|---|---|---|---|
| The first lane rests for 2 ms | 4.9%, 1,890 wake-ups a second | 1.6%, 510 | the club's wedges, one run each. Each switch went from 22 to 13%, as it rang fewer bells |
| The standby reads the first lane's ring, and only when that lane is overdue | 1.3%, 530 | 0.8%, 320 | the same |
| Rests end at one point of the millisecond; `machine_now()` makes no virtual call | a whole amplifier: 2.21, 2.25% | 1.99, 1.97% | 90 amplifiers pinned to five cores, alternately. Unpinned, it cost 10% **more** |
| A locked device's control sleeps through PTP, and runs once for a batch | 0.64%, 91 | 0.42%, 49 | the club, side by side. In clock-wars the election took 411 ms before and 420 after |
| A futex with an absolute time in place of `ppoll()` | the first lane: 1.02, 0.94% | 0.84, 0.83% | 34 amplifiers, side by side |
| Sweeps for gaps happen in the turns that end rests | 621 wake-ups; 215 at 30 ms | 531; 133 | the same |

Rests cost latency. In the club at 10 ms, the median packet was ready after 2.0 ms where it had been 1.25.

A program that only wakes every 2 ms shows the floor. There were 100 on four cores, and each figure is µs for one wake-up, in two runs.

| | Touching nothing | Touching 100 pages | The same on a huge page |
|---|---|---|---|
| any core, any instant | 13, 14 (8 on a calmer host) | 23, 20 | 15, 12 |
| pinned | 8.8, 8.1 | 18, 18 | 14, 12 |
| pinned, at one instant | 5.4, 6.5 | 16, 16 | 10, 10 |

With an absolute time the last row's first figure fell from 5.6 to 3.7, in one run.

## The standby's watchdog

A standby that found the first lane on time and went back to sleep still cost 10 to 25 µs, and 3 cores in Stenholt at 15 ms.

| Option | For | Against |
|---|---|---|
| Look less often | no new part | a stall is found later, which raises the latency that is needed |
| The first lane puts off the standby's timer in each turn | no wake-ups | the timer is then on the first lane's core, and stops with it. Not built |
| The switches watch a time that the first lane writes, and ring the standby when that lane is an eighth of the latency late | few wake-ups. They run on other cores, and already visit the link | the cover then needs a switch's core too. It works only on memory ports |

The last was built, and **lost**. Both builds ran at once, with 108 devices on eight cores each, while the host withheld a varying share of its time.

| Run | An amplifier's standby: timer; watchdog | The whole amplifier | Avoidable gaps | p99.99, ms |
|---|---|---|---|---|
| 1 | 269; 32 wake-ups a second | 1.41; 1.24% | 1; 13 | 7.3; 8.1 |
| 2 | 301; 118 | 1.55; 1.35% | 359; 962 | 11.1; 13.5 |
| 3 | 278; 39 | 1.36; 1.21% | 0; 1 | 6.2; 6.7 |
| 4 | 229; 180 | 1.80; 2.10% | 62,674; 104,156 | 30.9; 35.1 |

It saves about a ninth of a device, but it had more gaps and a longer tail in all four. Why was not traced: the wait of an eighth of the latency, a switch's late turn and
a colder standby may each add to it. It [won later](cheap-turns.md), with a shorter wait.

## What did not work

- **Huge pages for the program's code** gave 1.58 and 1.57% against 1.60 and 1.50%, side by side. An earlier trial had seemed to gain a tenth. **For the heap**, they gave nothing, and cost 1.3 MiB. Neither was kept.
- **The standby ignored packets that had waited under 200 µs**, at first. The seeded scheduler lost a sample at once: at 4 ms, a packet that is 2 ms late has no room for that and a look's interval too. Now only a long rest excuses an unread packet.
- We expected a standby that does nothing to cost nothing. The work that we removed was only a third of its cost.

## Not done

- A sender still wakes each millisecond. Sending several packets at once would save most of a stage box's cost at 30 ms, but it would change what other makers' receivers see.
- A device with a sound card or a program keeps its short rests and its standby's turns, since its reader takes the sound ahead of time. The rehearsals' devices have neither, so they are cheaper than a rack with a card.
- A packet whose path slows suddenly on both legs, so that it arrives within one rest of its deadline, can be played late once. The next rests are shorter.
