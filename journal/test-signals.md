# Test signals

## The problem

Every played sample is checked against its source, and the festival plays about 350 million a second. The signal must
show a wrong stream, channel or instant, be broadband so that an outside check can correlate it, and cost next to nothing.

## Audio

Both candidates are in `bench/micro/signal_bench.cpp` (`build/bench/micro_bench --benchmark_filter=_packet`, one run).

| | Stereo packet | Eight channels | At 350 M samples/s |
|---|---|---|---|
| hash each sample | 112 ns | 403 ns | 0.37 cores |
| **exclusive-or of two stretches of a noise table, chosen by one hash a millisecond** | 10 ns | 37 ns | 0.03 cores |

A third of a core would do in the rig, but it is more than the whole of the rest of the receiver, and the sim has to pay
it too. The tables' price is that a block from elsewhere passes once in 2²⁴. A single table would be cheaper still, but
it would repeat within seconds, and a correlation would find false peaks. The two tables are 43 KB of constants, which
all processes share.

A digest from the sender would have been cheapest of all. It would check the wire, but not that the block belongs to
the stamp and the stream that it is played as.

## Video

Drifting bars alone repeat after one width's worth of frames, and most packets miss the caption, so a packet from
another frame or stream would pass. A hash of stream, frame and row is therefore folded into the two lowest bits of
sixteen pixels in each row segment. A packet costs about 140 ns to draw, at any size.

## Listening

A node in the rig may not touch a file, so what it fires must reach the launcher some other way. It travels as ordinary
evidence records of 75 bytes, through the ring that is there already, and the launcher fires them against the same
clock readings that the checker uses. A second ring for content would have moved bytes faster, at the price of a
second path in every world. The cost of this one is that displays save one picture a second, not all of them.
