# The simulator

## The problem

The festival delivers 3.6 million packets a second, each after two to five switches, and the simulator should keep up
with real time. The club has to last 72 hours in under 30 minutes, which leaves 6 ms for each second. And none of that
speed may flatter the plant: a copy 1 µs past its deadline must be a gap.

All figures are from a shared virtual machine with 32 processors and 2 MiB of L2 each. It was busy with other work
throughout, and one binary's time moved between 5.2 and 9.3 s within minutes. So small differences were measured by
running both versions on the same processor at once, and comparing processor time. `bench/simulator` repeats the main runs.

## No queue of events

The textbook design has an event for each arrival and each departure: over 15 million a second here, in one heap, on one
thread. **It was not built**, so that is arithmetic and not a measurement. Each network is a tree, so a window's frames
can go up it and then down it, tier by tier, with each egress queue played through afterwards. Transit stays exact, and
the switches of a tier and all the hosts can run side by side. The price is that a frame which a node *makes* leaves at
the end of the window. With a window of 1 µs that is as good as the textbook design, so it can be checked against itself:

| Window | Club, bad-night: latency needed, worst | Clock spread | Election | Club at night, 600 s | Festival, 2 s, one thread | Festival, 5 s, four threads |
|---|---|---|---|---|---|---|
| 1 µs | 3.045 ms | 70 ns | 397.7 ms | 5.45 s | 18.1 s | |
| 50 µs | | | | 4.22 s | 15.2 s | 9.4 s |
| 250 µs | 3.046 ms | 93 ns | 398.6 ms | 4.20 s | 15.2 s | 9.5 s |
| **1 ms** | 3.049 ms | 77 ns | 401.1 ms | 4.05 s | 15.8 s | 7.9 s |

**Wrong guess:** that long windows were where the speed would come from. They give a quarter at most, because the audio
comes in one burst each millisecond whatever the window. 1 ms stays because it suits threads, errs on the slow side, and is
what a host's tick does in the rig. For questions about control latency, use `--window-us 10`.

## The festival waits for memory

On one thread a delivery took 1.4 µs, against about 0.5 µs in the club. The profile's top lines were all first
touches: a merge slot, a hash table's bucket, a frame's bytes. The plant's state is several times one L2, and all of it is
touched in every millisecond. For 5 s of the festival, of which 4.2 s have media:

| Tried | Result | Kept |
|---|---|---|
| one thread, to begin with | 25.7 s | |
| huge pages, queues and pools that restart when empty, prefetching the next frame and the next merge slot | 23.5 s; huge pages alone gave 11.5 to 8.7 s on a shorter run | yes |
| four threads, each stealing from the others as soon as it is idle | 1.4 times one thread, and 1.1 with huge pages | no |
| **four threads, each node always on the same one**, quiet hosts with their switches | **5.2 to 8.1 s: three to five times one thread** | yes |
| quiet receivers visited every 8 ms, each frame still at its own instant | 7.9, 8.0, 8.6 s against 7.9, 8.1, 8.0 s | no; it is in the history as "try letting quiet receivers lag" |

**Wrong guess:** that balance mattered more than place. Stealing moved each node's state to another core's cache in
every window, and cost all that the threads gained. With fixed homes four caches hold what one could not.

So the festival runs at **0.45 to 0.8 times real time on four processors**. Eight processors that nobody else was using
were not to be had, so real time has not been shown. Eight threads on a machine with twice as much work as processors
took 12 to 18 s: a thread that loses its processor in mid-share holds up all the others. One that has not begun its
share within 50 µs loses it to the main thread, which is what keeps such runs moving at all.

On that machine, 20 s of the festival on eight threads ran at 0.44 and 0.59 times real time. The whole of bad-night
held at 3.5 ms on both seeds tried, needing 3.11 ms, and took 257 and 182 s on six threads.

What is left, at four threads: waiting at the end of a tier 21%, handing frames between cores and counting their
holders 19%, checksums 6%, and a long tail of cache misses. Five times real time would need the frames' counts gone
(most frames die in the window of their birth) and the two roots split. Neither was tried.

## The club waits for nothing in particular

A night with one audio and one video stream costs 5 to 5.5 ms a second, and checking it 0.15 ms.

- Link-time optimisation gave nothing: 3.01 against 2.96 s.
- GCC 12 compiled `std::ranges::copy` from constant bytes into a loop of single bytes, and vectorised neighbouring
  big-endian loads through the stack. Both were on the media path of every world. Mending them gave 3.60 to 3.26 s.

All of three-nights, run once and before that mending, held in 29 min 21 s with its check. It had 82% of a processor,
so its own share was 24 min 17 s. It used 21 MiB, and left 3.1 GiB of evidence. That is inside 30 minutes, but not by much.

## A second look, at all three speeds

The festival in the sim, one switch, and three nights share their per-frame code, so they were taken together. The machine
carried two to five times as much work as it had processors, and has no counters, so the clock on the wall was useless.
Three things stood in for it:

- **Instructions and cache misses**, under callgrind, for the club at night. These are exact.
- **Processor time of two binaries on one core at once.**
- **For threads, the time of each share of each step**, at the first tercile of 1,500 windows. Their maxima add up to the
  path that a quiet machine would take, less the waits at the steps' ends. It is an estimate, and no run.

The second and third rows left every byte of evidence as it was, for bad-night, changeover and clock-wars on the club and for the festival.

| Tried | Instructions in a millisecond of the club's night | Kept |
|---|---|---|
| to begin with | 64,300, of which 11,400 parse and sum the same frame at each hop | |
| Check a frame once, as it is copied in; AVX2 for sums and the test signal; a tournament in place of a search of all busy ports for each frame; one change of a frame's count at each switch; each thread finds its own busy nodes | 54,900 | yes |
| A frame that nothing can overtake or push out goes round the buffer | 54,900 with the next two; the club seldom queues | yes, for the festival's bursts |
| A list of the ports that have something to send | 1,750 against about 1,500 for the scan | no |
| The caption drawn without a division for each pixel | 1,174 against 1,145 | no |
| A device that has had nothing but media is spared its `run()` | 50,500 | yes |

| Tried | Processor time for ten minutes of that night | Kept |
|---|---|---|
| all of the above | 3.18 against 3.89 s; 3.69 against 4.27; 3.88 against 4.41 | |
| and `-O3` with link-time optimisation | 3.76 against 3.88 s | no |
| and a profile to guide the compiler | 3.53 against 3.88 s, and 45,500 instructions | no: every build would be two |
| and huge pages | 4.23, 5.45 and 6.35 s against 4.61, 5.92 and 7.18; to begin with 5.10, 6.55 and 8.05 | for runs of ten minutes or more |

**Wrong guess:** that the club was bound by instructions. Its millisecond visits 18 nodes and misses the first-level caches
1,340 times, and no function has over 7% of either. With no media at all the night costs 1.1 s of 3.2, the main mix adds 1.7,
and the camera 0.4. So three nights got a fifth quicker, and not the three times that was wanted. Only visiting a node once for
several milliseconds would change that. It needs senders to run ahead of what they hear, which would delay every reply, so it was not built.

**One switch**, in millions of frames a second, by the wall clock, from `build/bench/switch_rate shows/stenholt.toml`.
The first pair of runs, and the second of the old, lost their processor for much of the time.

| | Fan-out 1 | 4 | 16 | Stenholt's root (1.51) | All its switches in turn (1.52) |
|---|---|---|---|---|---|
| before | 4.0, 1.8, 4.0 | 11.8, 3.0, 11.7 | 18.4, 21.4, 22.9 | 4.4, 9.3, 9.7 | 3.7, 9.4, 9.7 |
| after | 3.6, 7.8, 6.0 | 6.1, 23.5, 22.8 | 11.1, 41.5, 39.7 | 3.2, 10.7, 11.5 | 4.0, 10.6, 11.7 |

**Wrong guess:** that the festival's fan-out was 4. That is routes for each stream; at a switch it is 1.5. And fan-out 1 was slow
because it had 47 busy ports to search for each frame, which a real switch of the show has not. What is left is spread
evenly: a third is copying each frame in and summing it, and the rest is queues.

**The festival** runs 12.8 million instructions in a millisecond, and on one thread misses a 2 MiB cache 118,000 times. So it has to
be spread over several caches. The shares' times, in µs for each millisecond:

| Threads | Sum of all shares | Longest path | |
|---|---|---|---|
| 8 | 4,379 | 964 | |
| 16 | 3,610 to 4,734 | 470 to 572 | half of it in the hosts, and 50 to 80 µs in each root |
| 6, counts let go at once | 4,321, 3,254, 3,536 | 1,066, 714, 903 | |
| **6, counts let go late and together**, hosts dealt in smaller parties, and a search without branches | 3,905, 2,708, 3,336 | 945, 722, 737 | With 16 threads no gain showed, but they seldom ran at the same time. |

That path promises about twice real time on 16 quiet cores. Five times would need 200 µs, and the switches' five steps alone
take that: they would have to overlap with the hosts of the window before. That was not built.
