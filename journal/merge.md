# The merge

## The problem

Two copies of every packet arrive up to 2 ms apart, either may be missing, and 16-bit sequence numbers wrap every 65 s.
Each sample must play once, and each gap be counted. Other receivers' public bug lists are mostly about this: no
output under skew, errors under alternating loss, unrecovered loss marked as complete.

## What to index by

`bench/micro/merge_bench.cpp` holds three designs, and gives them the same 100,000 packets
(`build/bench/micro_bench --benchmark_filter=merge`, one core, one run). The figures are packets that had a copy in time
and were not played.

| Design | Whole | 5% lost on red, blue 2 ms late | 40 s outage | Sender restarts | For each copy |
|---|---|---|---|---|---|
| play whatever is newer than the newest | 0 | **4,779** | 0 | 0 | 2 to 4 ns |
| queue by sequence number, start afresh after 200 old copies | 0 | 0 | **99** | **99** | 30 to 36 ns |
| **ring by timestamp, placed by the receiver's clock** | 0 | 0 | 0 | 0 | 10 to 12 ns |

The first cannot repair anything once the skew exceeds a packet. The second cannot tell an outage of over half a wrap
from old copies; a lower threshold would lose less there, but would let a burst of replayed copies restart the stream.
The ring needs no such guess, because both ends share a clock. That is also its price: it cannot play without show time.

## Choices within the ring

- **Hand over on arrival**, and let the converter's ring do the waiting. Nothing has to wake at a deadline, so a late
  wake-up costs a gap only when the packet itself was late, and the merge keeps no content.
- **Each slot holds its full packet number**, and is never cleared. A 32-bit tag would halve the ring, but repeats after
  4.6 h at full HD. Settling skips in one step whatever lies beyond the newest copy, so a freeze of a year takes under 20 steps.
- **A ring for each route**, though routes of one stream share the membership and the parsing. One ring for each stream
  was the first sketch. But two routes with different delays can disagree on whether a hand-over was in time, and they
  start and stop at different stamps, so every slot would have needed a state for each route anyway.
- **Settle 50 ms after the deadline.** At the deadline itself a late copy and a lost one look alike, and they send a crew
  to different faults. The price is that a device that loses power takes its last 100 ms of reports with it.
- **A route begins with its first packet.** Counting from the moment that the receiver has show time would report a
  gap at every cold start, for each sender that found the time a little later. After 200 ms (at first, 5 s)
  silence counts regardless.

## What was wrong at first

A removed route stayed until its last deadline. At a latency of 100 ms that alone would have put every removal beyond
the 50 ms allowed for an acknowledgement. It now retires once all its packets are in, and the last of them on both legs.

A route began with the first packet to arrive, and video with the next whole picture. A swarm of random faults
(`tests/plant/media_swarm_test.cpp`) failed on one seed in 100: a display that rebooted inside an outage threw away four
packets that had come in time. Audio had the same hole, whenever one leg overtook the other at the start. A route now
begins with the picture that its first packet belongs to, and moves its start back if an older packet comes in time.

## Cost

Making a packet, receiving both copies, settling it and checking its content, with everything in cache
(`--benchmark_filter=send_and_receive`): 132 ns for stereo, 207 ns for eight channels, 174 ns for 64, 525 ns for video.

At full size it is cache misses that count. In a profile of Stenholt in the sim, on one shared core, media and its stand-ins
took 24% of the time, and the largest single item was the first touch of a route's slot. Prefetching the next slot and
moving the source address into the look-up list left that at 24%: the miss only moved to the packet's first byte. Neither was kept
then. The source address moved later, with [the other work on speed](simulator.md#a-second-look-at-all-three-speeds).

## How it is shown

- `tests/media/`: the edges to the nanosecond, and a property test against a model with no ring (20,000 cases each for
  stereo, 64 channels and 59.94 Hz video passed; `make test` runs 100).
- `tests/plant/merge_test.cpp`: the same edges in a whole plant, for four kinds of stream.
- The swarm, after the fix above: 2,400 fresh seeds without a violation.
- `tests/blackbox/test_listen.py`, which shares no code with the product: the club's arrays fire its WAV bit-exact, at
  most 5 ns apart in the sim and 7 ns in the rig, with modelled clocks and `phy` stamps. One of its first two rig runs failed:
  every process stopped for about 95 ms on a machine with a load of 59, and the gaps that followed were all reported.
