# A device's targets, measured with nothing else on the machine

**Problem.** [The last runs](wakes-and-bursts.md) missed both stall targets, the desk of 512 and 1080p50. They had shared their host with two other benchmarks, so nobody knew which misses were the product's.
**No real card was used** for anything here. [The benchmarks](../docs/lab/benchmarks.md#one-device-against-its-peers) have the results, and this page has the other runs and the causes.

There were two series, each on a 32-core AMD EPYC virtual machine with AVX2 that ran one trial at a time. Its host had other tenants.
The first ran every row at `b3dfae41`. The second ran the stalls and the desk again after the change below. The `--cut` rows and `hop:500` were not run again.

## Stalls: the misses were the benchmark's

`bench/sound-cards --breaks` now lists each break. With the machine to itself a trial had 20 to 22 xruns, of which it caused 20. It had had 33 to 93, and their bad sound was counted against the stalls.
Of 120 stalls, two were followed within 0.12 s by a break of 2 ms that JackTrip did not have, which was not traced. No product code changed for these rows.

| A stall of 5 ms | Bad ms: ours | JackTrip's | Why |
|---|---|---|---|
| of the sending card | 7 to 9, and 11 or 12 for three of 60 | 5 to 8, and once 11 | The stall's own silence is 5. The rest fits the hurried period and the two filters. |
| of the playing card | 3 or 4 | 1 | The meter does not hear the time that its own card lost. We jump, and jump back after the hurried period. JackTrip plays on late. |

| First series, in the order of the runs | Tenths broken: ours | JackTrip's | Bad ms for each stall |
|---|---|---|---|
| no stalls | **12**, 0, 1 | 1, 0, 1 | |
| the sender stalled | **20**, 11, 11 | 10, 12, 14 | 8.0, 9.6, 8.7 |
| the player stalled | 10, 10, 10 | 10, 10, 10 | 4.0, 4.0, 4.0 |

- **The 20 came from ten breaks** of 7 to 9 ms, so each lay across two of the meter's tenths. The stalls were whole seconds apart, and therefore all did so or none. They are now spread evenly over a tenth, for every transport alike.
- **The 12 were 15 breaks of 1 or 2 ms**, and were not traced. They stopped at the first stall, which changes the phase between the cards. That fits the third of a millisecond that 128 frames leave in the worst phase.

## The desk: about one core, on either side of the target

This is a profile of the first series, of two desks that took 102 and 104% of a core.

| Part | % of the profile | Limit, % of a core |
|---|---|---|
| Moving samples into and out of the rings | 18.4 | about 5 for the moves. The rest is 6 million cache lines a second from memory or another core |
| The resampler and its conversions | 13.1, of which the filter 11.5 | about 5: 295 million multiplications of 8, at two a cycle |
| Interrupts to the cores that stand in for the cables | 10.7 | the same: 12,000 messages at 9 µs. A real card needs none |
| Switching threads, and the kernel's locks | 6.1 | |
| Tags and digests | 5.4 | 3 |
| Copies: the kernel's, and ours | 3.5, 3.1 | |
| Checks of each channel for each packet | 3.2 | |
| `jack_port_get_buffer`, which misses the cache for each port | 2.9 | JACK forbids keeping its answer |
| All else, of which no function has over 1.3 | 33.6 | |

The filter had four sums, each of which waits four cycles for its last addition, so one of the two multipliers stood idle. It now takes two channels at once. The samples are the same to the bit.

| Each change by itself | `card_cost 512`: the card's thread, % of a core, at the 20th percentile | Kept |
|---|---|---|
| Before | 17.4, 17.3, 17.4 | |
| Two channels at once, with the loop unrolled | 14.9, 14.8, 14.9 | yes |
| Also fetching each channel's history ahead | 15.2, 14.8, 15.0 | no |
| Also [the rings on huge pages](../experiments/card-memory/huge-pages.patch) | 15.1, 14.7, 15.0. The lane gained nothing either, and a desk took 255 MiB more | no |

- In a hot loop two channels took 147 ns before, 123 together, and 69 to 82 once unrolled. We had expected the gain from shared loads of the coefficients, but GCC loaded most of them twice.
- Huge pages had seemed to save a third of the lane's work on a busy machine. That was noise.
- GCC dropped every call of a function that only prefetched, once it was too long to inline. `base/prefetch.hpp` is always inlined.

| `desk:512`, in the order of the runs | % of a core at each desk | Xruns | Gaps with no xrun | The host withheld, s |
|---|---|---|---|---|
| First series, before the change, 60 s | 123, 125 | 996 | 0 | 10.0 |
| | 103, 99 | 15 | 1 | 0.1 |
| | 95, 103 | 11 | 0 | 0.1 |
| the same with no core kept awake, 10 s | 114, 106; 102, 99 | 7; 1 | 0 | 0.1 |
| Second series: before, 15 s | 116, 112 | 31 | 0 | 0.7 |
| after, 60 s | 106, 105 | 49 | 461 | 1.0 |
| before | 105, 111 | 3 | 0 | 0.1 |
| after | 105, 108 | 32 | 0 | 0.4 |
| before | 98, 100 | 1 | 0 | 0.2 |
| after | 83, 88 | 0 | 0 | 0.1 |
| after, with `--word-clock`, 10 s | 85, 80 | 4 | 0 | 0.1 |

The runs marked "after" had the two changes that were then taken out.
**The target was met in one run of three.** The change's 2.5 points are much less than the difference between runs of one build. Cost and xruns both rose with the time that the host withheld.
The 461 gaps are packets of single routes, of which a desk plays 512 in each 125 µs. They were not traced. A latency of 6 ms leaves the lanes about one, and a stall of a lane's core makes no xrun.

What is left is spread thinly. The next step would be to move a stream's whole period through the rings at once, in place of each packet.

## 1080p50: both ends miss

**The camera** has a floor on this host. A program that only sleeps and sends the bursts that ST 2110-21 allows took 71 to 86% of a core, with the cores awake or not.
Our first lane takes all of the 95% that the kernel gives a real-time thread. Of that, 25 is interrupts, 15 the kernel's locked sections, 8 its copy, 6 tags and 3 the test picture.
The standby sends while the kernel holds the first lane back. With `--lanes 1`, about 41,700 packets were lost in 4 s, in both of two runs. With two lanes one run of eight lost any: 3,571 in 5 s.

**The display** takes 432,000 copies a second, so the target allows 1.04 µs for each. With `--lanes 1` it took 47 and 48%, of a picture that lacked those packets.
The first lane spends 11 points on tags and digests, 6 on the kernel's copy, and the rest thinly on each packet's way to the merge.
The standby adds 16 to 23. It frees its own copy of each burst, and reads about half as many bytes as the first lane, since any unread packet counts as overdue at a short latency.
A more patient standby might save 10 points and would take over later. The target also needs a burst to be judged once. Neither is built.

## The hop

At 1 ms we lost 23 packets in one run and the bare pair 22, which misses by one. That is 3 ms of sound for both, so probably a pause of the whole machine. Neither lost any in the other two runs.
