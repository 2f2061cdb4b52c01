# Less work for each frame in a switch

## The problem

Stenholt's switch processes took 3.5 cores on a quiet host, against 0.6 in a plant that only copies frames. A frame spent 0.8 ms in them, and after a scene's recall one was 94 to 99% full.
The aims were 2 cores and half of the delay. **Both are missed:** they now take 2.5 to 2.7 cores on that host, and a frame typically spends 0.7 ms in them.

All other figures are from a 32-core Zen 5 virtual machine with no counters, at a load of 40 to 300 from other work. There, one run differs from the next by up to 30%.
*Paired* means that one process changed its way every 26 ms, and added up the time of each part of its turn for each way. That agrees within about 3%.
Instructions are from `bench/switch_work`, which plays one colour in virtual time with a rehearsal's cables and crystals, but no grandmaster.

## The limit

For one colour, each second. A line that another core has costs 2 ns to write by a streaming store and 2 to 10 by a plain one, and 2 to 8 to read, by a small program.

| Work | Least | Cores |
|---|---|---|
| 490,000 frames read from hosts and checked: 5.7 million lines | 5 ns a line, and 40 a frame | 0.05 |
| 2.5 million look-ups and 4.8 million places in queues | 20 and 8 ns | 0.09 |
| 1.8 million frames written: about 18 million lines | 2 ns a line, and 20 a frame | 0.07 |
| 550,000 visits to a port | 200 ns | 0.11 |
| 8,000 wake-ups, and 2,000 of hosts' control | 20 µs, as measured | 0.20 |
| | | **0.5** |

The times for a frame, a look-up and a visit are estimates.

## Each change

| Change | Without | With | How |
|---|---|---|---|
| **The short way.** A stream's ports come from a table, and the node is not told of it. A queue writes straight into the far inbox unless its cable has a fault or a tap. A ring is read into the pool, and written in batches. A switch that has only passed streams is not run | 5.65 G instructions a second | 3.86 | counted, together |
| | 1.68 and 1.61 cores; 1.78 | 1.55 and 1.57; 1.88 | in turn: **the time hardly moved** |
| **Streaming stores** into the rings, with one fence for each switch | writing 0.61 and 0.45 cores | 0.48 and 0.37 | paired, in a first form that laid the records out in a copy of the block |
| The heap on huge pages | 1.58 and 1.46 | 1.40 and 1.22 | in turn |
| The multicast table is asked for before a batch | choosing ports 0.233 | 0.193 | paired |
| Each port lists the lines that reading it touches, and they are asked for six ports ahead | reading 0.436 | 0.388 | paired |
| The same for sending | queues and writing 0.490 | 0.455 | paired |
| **Processes are cut at the idlest trunks**, and not below the root | 660,000 frames a second cross; 1.45 cores | 305,000; 1.32 | means of four, in turn |
| All of them | 1.47, 2.29, 1.89, 2.23 cores; 5.65 G | 1.24, 1.38, 1.35, 1.29; 3.68 G | in turn |

A test holds the short way to the long one, frame for frame. The long one remains for all that is not a stream, and for audio that may be dead.
The rings' layout is unchanged. A host's control is now woken only after all the media of a turn has left, since each wake-up takes 10 to 20 µs.

The whole plant at 30 ms with two recalls, once each. The second run also has other work of that day:

| | Switches' cores | In the switches, ms: p50 / p99 / p99.99 | Avoidable gaps |
|---|---|---|---|
| `9bf917a0` | 4.14 | 0.9 / 22.5 / 41 | 91,975 |
| now | 2.92 | 0.7 / 1.7 / 18.4 | 53, as it started |

## A backlog

A switch that wakes over 0.5 ms late reads and sends on a third of its backlog at a time, oldest first, so the processes on a packet's way overlap. Its clock is behind meanwhile, by half of the latency or 50 ms at most.
Anything older is read at once, and audio that is older than the latency is dropped before it is checked. Video is not, since its deadline depends on a frame rate that a switch does not know.
A switch with a port on an interface or a trunk between machines cannot read as of the past, and takes its backlog whole.

The first form took an eighth at a time. Short steps cost more, and we think that this is why a process that was 85% full stayed 30 ms behind. The third was not measured against it, nor were steps measured again by themselves.

With half of every core taken on an overloaded quarter of the plant, a frame's worst time in the switches was 107 ms. At full size on the quiet host, 32 amplifiers under one switch still lost their lock at one instant. That is not traced.
On a sixth of the plant, each switch's core was taken for 500 ms at no cost in gaps or locks.

## A late blue switch

[Three bursts](overload.md#the-last-runs) at 15 ms had a blue switch 11 to 23 ms late, and a receiver 4 to 15. On a sixth of the plant we froze blue's root for 23 ms, 104 times in four runs, half with each build.
No gap began at a thaw, and lanes were hardly later then than at other times. So a late blue switch alone cost nothing here. In an earlier run of the old build, lanes beside a desk were once 11 ms late at a thaw.

Receivers did share the core of each colour's lightest switch process. A stall of that core makes both late, and the switch then clears its backlog first. That fits the three bursts, but their traces are gone, so it is **not shown**. No host is now put on a switch's core.

## What did not work

| Tried | Result |
|---|---|
| A tick of 250 µs, or of 1 ms, for 500 µs | 3.83 and 3.03 cores against 3.24, in one run by turns. The shorter saves only 0.2 ms of the typical delay, beside a receiver's rest of 8 |
| All the busy trunks in one process | It was 80 to 97% full, and the whole was no cheaper |
| Records aligned to lines | Writing took 0.65 of the plain time, against 0.8 for the first streaming form. But every node of a machine would have to be upgraded with its switch |
| Spinning between turns, to keep the caches | Turns were 10% shorter, for a whole core |
| Asking early for a ring's next block or its page; leaving out the fences; reading 6 KiB ahead | Under 3%, paired |

**Wrong guess:** that the instructions were the cost. A switch's own state is cold again at each turn: a chain of its private lines took 33 to 55 ns for each, and a turn at a port touches about 40.
So a third fewer instructions gained little until the memory was asked for early, and huge pages, which [gained nothing before](switch-process.md#speed), then did.

## What stands in the way

Both colours on the busy host, in cores, in steady play: reading hosts and trunks 0.85, writing rings 0.75, choosing ports 0.55, queues 0.3, timing and control 0.2, and waking hosts and the other work at a turn's end 0.15 to 0.2.
No function has an eighth of the instructions. Most of the rest would go only with fewer visits to each port, such as one for each of a receiver's rests, and that adds delay.
The delay is now mostly the wait for a tick in each of up to four processes.
