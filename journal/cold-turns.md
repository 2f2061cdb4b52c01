# What a cold turn costs

## The problem

Stenholt took 21.8 cores over rings at 30 ms, and 23.7 over sockets at 100 ms, and broke `play` in both. All figures here
are from a 32-core Xeon virtual machine that was busy with other work. Its cores differ twofold in speed from minute to minute.

| In cores, late in a quiet run | 400 amplifiers | Stage boxes | Consoles | Cameras and screens | Switches | Launcher |
|---|---|---|---|---|---|---|
| rings, 30 ms | 7.3 | 2.8 | 2.1 | 2.1 | 5.0 | 2.4 |
| sockets, 100 ms | 4.2 | 2.3 | 1.8 | 1.5 | 11.8 | 2.0 |

**Wrong guess:** that the consoles, which fall behind first, were where the cores went. An amplifier's turn took 18 µs
for four frames, and `perf` put nearly all of it on single loads: the first touch of each page. Thirty processes share a
core, so each wakes with nothing in the TLB, and under a hypervisor each page costs several misses in the cache. In the
switches, 15% (14% over sockets) was the first touch of a buffer from the pool, and most of the 16% in copying was the next.

A small program told us which cure to try. Thirty copies share a core, wake each millisecond, and follow a chain of 100 pointers:

| µs a turn | No chain | Side by side | Each on its own page, 16 KiB apart | The same on a huge page | Small pages, all prefetched first |
|---|---|---|---|---|---|
| first try | 6.0 | 11.9 | 22.9 | 13.5 | 10.2 |
| second, as the machine slowed | 11.4 | 33.7 | 90.9 | 28.5 | 12.3 |

So the misses are dear only because they come one after another, and dearest just when the machine is slow.

## How it was measured

Two runs cannot be compared here. So a launcher, patched for the purpose, gave half the nodes one build and half the other
**in the same run**, and we read each process's time from the scheduler. Hosts were dealt at random, and hundreds of them
mingle on the same cores, so those figures are good to about 3%. Red switches had one build and blue the other, on cores of
their own, and there are only 20 consoles, of unlike sizes: read those columns loosely, beside the profiles.

## The designs

| Design | Why, or why not |
|---|---|
| many nodes in one process | would end the cold TLB, but a node could no longer be killed or frozen alone. Not built |
| fewer turns | the largest saving, and it is paid for in latency. It is the schedule's choice ([rig-tail.md](rig-tail.md)) |
| **frames side by side in slabs, with one count for each slab** | a docket takes 128 bytes where it took 1,664, and addresses run in order |
| **the heap on a huge page** | one page table fewer to walk for every object |
| **a forecast**: the lines that every turn touches, asked for at once on waking | the misses overlap |
| **a receiver asks for all its routes' state each millisecond** | likewise, for a console's chain of subscription, playout and slot |
| **datagrams read one by one into the same buffer** | a batch's buffers were all cold, and took a megabyte in each node |
| sending by `splice`, so that the kernel need not zero and copy | under a fifth of a switch, and a buffer could not be reused until the far end had read it. Not built |

A slab is held by its last frame, so a few frames that a fault delays for seconds would hold up all the rest. Those are
copied to slabs of their own, once for all ports.

Thousandths of a core for each node, before and after. The first and the last four rows are Stenholt; the second and third a plant of 61 devices on four cores.

| Change | Cables | Amplifier | Stage box | Camera or screen | Console | Switch |
|---|---|---|---|---|---|---|
| slabs and the huge page, overloaded on 24 cores | rings | 15.2, 15.1 | 28.6, 27.6 | 24.1, 24.6 | 82, 93 | 90, 58 |
| the same | rings | 20.4, 18.9 | 41.7, 31.9 | | 122, 100 | 117, 105 |
| then the forecast, and the routes' state | rings | 14.3, 11.7 | 29.4, 21.8 | | 62, 70 | 79, 91 |
| **all five against none** | rings, 30 ms | 15.3, 12.6 | 21.5, 19.0 | 21.1, 18.5 | 86, 78 | 76, 60 |
| **likewise** | sockets, 100 ms | 9.4, 8.4 | 18.4, 17.0 | 14.9, 13.6 | 77, 59 | 138, 122 |
| then lines asked for before they are written, a straight check of UDP, one search fewer | rings, 30 ms | 15.3, 15.5 | 23.7, 23.1 | 21.6, 22.4 | 84, 87 | 60, 60 |
| the same | sockets, 100 ms | 8.3, 8.6 | 17.3, 16.9 | 14.2, 14.7 | 61, 64 | 150, 111 |

That is **about 16% over rings and 12% over sockets**, weighted by what each kind of node takes. The last step showed only
over sockets, and may make that 20%. There copying fell from 11% of a switch to 5% and its own code from 46% to 37%. The huge page's own share,
and the receiver's prefetch, were not measured apart; the first row suggests that the huge page does little alone.

It cost memory: about 1 MiB in each process, and 6,350 MiB against 5,700 over rings at 30 ms. Over sockets it is 4,580 against 4,850.
Nothing is checked less. With the first five changes, the sim's evidence for the club's bad night and for 4 s of Stenholt on
four threads was the same byte for byte.

All of these runs of Stenholt broke `play`, as it did before. The two marked "all five" also broke `gaps`, and some routes did
not start. Their halves came from commits with different route code, which is the likely cause: no run of a single build did that.

## Sockets on a busy Xeon

`bench/festival --scenario tests/blackbox/short-night.toml --cables sockets`, at 100 ms, with other work beside it:

| Build | Cores it had | Seed | Broken | Latency needed, ms: p50 / p99.99 / max | Host stall, ms | Cores |
|---|---|---|---|---|---|---|
| the five | 32 | 2266335393 | **`play`, `rejoin`** | 9.0 / 118 / 189 | 24.3 | 18.4 |
| all, with the usher | 24 | 143423656 | **`play`, `rejoin`** | 12.2 / 145 / 185 | 9.2 | 16.2 |
| and more seats for switches | 24 | 3098674559 | **`play`** | 10.6 / 120 / 154 | 50.4 | 15.5 |

On an EPYC machine to itself they then held four times in four ([docs/benchmarks.md](../docs/lab/benchmarks.md)).

In a profile the switches' cores were 80% full and the hosts' nearer 60%, so a switch's packet over sockets is now reckoned
at 0.65 µs and not 0.4. One run does not prove that. The last two first broke 1.4 s in, as media began, which has not been traced.

## What failed

| Tried | Result |
|---|---|
| link-time optimisation, again | without and with, in two runs that held 30 ms: amplifiers 9.8, 9.8 and 7.6, 7.3; switches 102, 100 and 56, 58. It stays off |
| in the sim, prefetching the inboxes of all a thread's hosts together | 6 s of Stenholt on 16 threads took 4.35 and 4.41 s, against 4.19 and 3.98 without. Dropped |
| asking for twice each frame's length before writing it | copying a frame in became 13% of a switch's instructions. Now each line is asked for once, a kilobyte ahead |

## What stands in the way

- **Rings.** Of an amplifier's remaining turn, 31% is the kernel and 23% the return from it: the first page of code, the
  stack, and the forecast. That is 7 µs before any frame is read, and what is left has no part over 4%. Six hundred
  processes that wake each millisecond cost four cores here if they do nothing.
- **Sockets.** 63% of a switch is the kernel, led by zeroing a datagram's pages (10%) and copying out of them (9%).
- **One switch** has a warm cache in `build/bench/switch_rate`, so it gained little. Sharing one core with the old build,
  it sent 9 to 25% more frames at fan-outs of 1, 4 and 16, and the same within the noise on Stenholt's routes (11.7 against
  12.0 M a second, each on a core of its own). Under callgrind its work is spread over ten functions, the largest 13%. 15 M is not met.
- **The sim** still waits for memory that other threads wrote, and on the busy machine 37% of four threads' time is waiting
  for each other. With slabs, 6 s of Stenholt on 16 threads took 4.19 and 3.98 s, against 5.29 and 4.54 before, start included.
  When the machine was overloaded it took 20.7, 17.6 and 11.7 s against 16.6, 21.0 and 15.4. That is perhaps 15%, and five times real time is not met.
