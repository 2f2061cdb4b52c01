# One slow core

## The problem

The longest gaps of the installed Stenholt came from single cores that stayed full for 270 to 460 ms with next to nothing stolen, while their threads took up to five times as long. Two of three began at a recall or an edit.
From 30 ms up a device had one lane, so a core that was taken for 500 ms cost its devices 500 ms of sound. Their clocks lost their locks at any latency, since a rehearsal pins control beside the first lane.

*Busy* figures are from a 32-core virtual machine that was also compiling. *Quiet* ones had such a machine to themselves. A *sixth* is 121 hosts in Stenholt's proportions on eight cores.

## Why a core is slow

| Guess | Trial | Result |
|---|---|---|
| **Wrong:** the disk's interrupts. All go to one core, whose threads are charged for them, and edits and recalls sync 600 files | 600 processes sync three times each, while loops count on that core and on two others | 900 to 2,800 interrupts, and no loss that stood out from the other cores' 10% |
| **Wrong:** a device's own work grows at an edit | The profile of a changeover, by core and kind of thread | On one core, for 200 ms, senders took 2.0 times as long, receivers 1.5 and control 2.5, with no request for a second before. A sender's work is the same in every millisecond |
| The host slows one virtual core, and a recall fills all | The same profile | A recall added 40 points of control to **every** core for 300 ms. A core that is half full, and that the host slows by half then, is full |

So the slowness is the host's, by elimination, and shows most at a recall. The guest cannot see what the host does: it has no counters.

## What was done

| Change | Why | By itself |
|---|---|---|
| **A second lane at every latency, on memory ports** | A stall may outlast any latency | An idle standby wakes once or twice a second, for 0.01% of a core |
| **The launcher moves the hosts of a starved core to the others**, until 200 ms after it has time again | On a rack the kernel does that. A thread at control's priority tries each core every 10 ms, so a taken core and a full one look alike. Grandmasters move too | With the row above, quiet, at 30 ms: each of 22 cores was taken for 500 ms, and no lock was lost. There were 18 gaps, on another core and between two takings. Before, each taking cost its own length. The trying costs 0.3% of each core |
| No host shares a switch's core | 14 receivers of each colour did, so one slow core hit a network and lanes together | Not measured apart. The other cores carry 6% more |
| No move while over a quarter of the cores starve | The machine is then slow, and unpinned control threads [filled every core](installed-tail.md#what-lost) | Not measured apart |
| A standby reads everything only while the first lane is over 5 ms late, and once more | It did so for 50 ms after each takeover. On a busy host standbys then took 2.2 of 23.7 cores | Not measured apart. It also mended [a loss at the end of a stall](bugs/bug-standby-stops-covering-too-soon.md) |
| The standby's grace may grow to a third of the slack, where it was a tenth of the latency | At 20 ms, when the host slowed all cores, standbys woke everywhere and took 17 to 28% of each | Not measured apart |
| A control thread that has starved for 100 ms goes ahead of the lanes, and not among them | Senders and desks outranked it | **Nothing**, until [two locks](bugs/bug-control-waits-for-a-starved-thread.md) were mended |

A standby still looks within 6 ms at any latency. It sends what is overdue at once, and a fifth of a long latency would be a burst that a real switch may drop.

A standby that has stalled too gives the first lane a millisecond to wake, and sends nothing beside one that is running again. Else both sent the backlog after a stop of the whole process.

## What lost

**A second lane at every latency on kernel interfaces too**, which would have deleted a mode. It was the default for ninety minutes. There the standby has its own rings or sockets, and wakes by its own timer 170 times a second.
It played a third of all packets with no fault, which showed [two](bugs/bug-standby-is-not-metered.md) old [bugs](bugs/bug-standby-keeps-a-misstamped-packet.md). Worse, on a loaded host both lanes now and then send the same packet, and **ffmpeg plays it twice**:
two or three of its five trials failed in each of three runs, even with a standby that waited 2.8 ms. So a kernel interface keeps the rule of 30 ms. Lanes that claim a packet before they send it were not tried.

Two ways to make an idle control thread cheaper were tried on a sixth, each in a third of the processes of one run (*busy*).

| An amplifier's control thread | Wake-ups a second | µs each | ms a second |
|---|---|---|---|
| as it is | 41 | 84 | 3.4 |
| its idle looks on a grid that all of a core's devices share | 51 | 65 | 3.3 |
| all its timers put off to such a grid of 21 ms | 37 | 67 | 2.4 |

The second saves nothing. The third would save 0.4 of Stenholt's cores, but would make a cue's timer up to 21 ms late.

## How long a receiver rests

Each rest in a quarter of the processes of one run of a sixth, at 30 ms (*busy*), before [the cheaper packets](cheap-packets.md):

| Rest, ms | 8 | 5 | 4 | 3 |
|---|---|---|---|---|
| An amplifier's lane, ms a second | 10.1 | 14.0 | 14.6 | 17.0 |
| More cores for Stenholt's 442 receivers | | 1.7 | 2.0 | 3.0 |

**The rests stay as they were.** The rest is nearly all of a calm night's p99.99, so twice [the floor's](against-the-floor.md) needs rests of about 1 ms. But twice its cores needs fewer turns than now, and a turn costs 25 µs before its first frame.
So neither aim can be had at the other's cost. For a stall of the whole machine we reckon it is even: a shorter rest leaves 5 ms more slack, and the fuller cores take about as much longer to catch up. That was not measured.
