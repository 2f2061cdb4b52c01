# Breaking the wake grid and feeds

Model-labelled: a test of [the wake grid](fewer-wakes.md), [the binding of feeds](binding-a-feed.md) and the short export, by a tester who wrote none of them, on the build of `ca88d865`.

**Method.** The grid ran on deployed plants of three or four namespaces, on the fake clock, judged by the receivers' evidence and recorded sound.
Feeds ran through the engine on virtual time (`tests/nodes/feed_bench.hpp`) with random faults, and on installed nodes. Exports were drawn from random shows after random applies.

## Finds, worst first

1. **At 100 ms on trunks, a patch was never acknowledged.** It needed only a sender and a receiver on two machines with different red and blue paths. `route add`, a recall and a revert all stayed at "waiting for music to arrive on red and blue". At 24 ms they did not.
   The proof of both legs wanted their last packets within 100 µs, or one leg's deliveries within 4 ms of each other, and bursts 8 ms apart give neither. The grid's own tests had both ends on one machine.

   | Option | |
   |---|---|
   | Allow a longer pause at a longer latency | It weakens the proof for every such plant, and a card's long period would still defeat it. |
   | Look for the same last packet on both legs, as for foreign streams | It fails where the legs are a whole interval apart. |
   | **A pause in which a leg missed no packet is no pause** | It is exact, and costs one store a packet. |
2. **A restore that bound a feed to another sender played that one on the wrong outputs.** A restore mutes the streams whose sound it changes, and judged a feed by its SDP alone. The half second in which a feed is timed hid that in three runs of three.
   With the grandmaster dead, the restore's patch came later, and the backup's sender had 3 s on the later route. The sender now counts too.
3. **A box with an empty disk plays a stranger for a feed whose sender the plant knew**, unless the show names that sender. This was listed as a limit. But the controller had been told the address, so a build can mend it. It is now a known issue, and only a feed that has never played is a limit.
4. **A stall of a sending machine's two switches overflows a far port.** With 60 streams of 8 channels to a desk at 1 Gb/s, a stop of 50 ms at a latency of 100 ms cost up to 16 ms of a stream, and 44 ms with no grid. A stop of the sender, or of the receiver's switches, cost nothing. A port now has room for the latency.
5. **A healthy AES67 stream was refused a direct patch** as "a feed from another clock", if the show also took it in. To be taken in proves nothing of a clock. One that claims PTP is now refused only while its device measures a drift of 2 ppm or more.
6. **A sender that restarts with the same numbers and new sound is silent for up to 6 s.** This too was listed as a limit, but its bytes tell it from a replay. It is a known issue, since it needs two starts within 6 s. Only the very same packets are a limit.
7. **A hub with no device kept its 2 ms tick** after an apply had shortened the latency, since only devices tell a switch. At 6 ms that made 1,176 gaps in 3 s, against 628 with a device there. At 7 ms it made none. Such a hub now keeps to 1 ms.

The third listed limit of feeds stands: a new program at the old one's address sends just what a restart would.

## What held

| Tried | Result |
|---|---|
| Eight applies in a row of the show's and a device's latency, between 8 and 200 ms, with one lane and with two, beside 64 channels and a picture | No gap |
| A backup source at 24 and 100 ms, through restarts of every switch, stalls, a recall and a revert | No silent sample, and no false failover |
| A sound card at each end, with periods of 64 and 512, beside a held stream, through restarts of the receiver's switches | No click. This ran after the first find was mended |
| On installed nodes: a feed added with blue cut and a stranger on both legs; `stream bind` with the box off, cut off, or back on an old disk | Never the wrong sender, but for what was already on its way |
| 3,600 runs of a feed with two to five faults each: cut legs, also while it binds, a second sender, restarts of either end, spares, names in the show, new buffers and paths, slips, and steps of the timestamps | No wrong sender, no click, no difference between lanes, and no loss to a fault that should cost none. Three ended silent, and said why: a spare knew the sender only on a leg that was cut. |
| 4,080 exports, 2,584 of them after an apply | Each loaded as the running show, but for the order of its blocks. Each applied as no change, but that 72 gave a renamed box its `box_names`. |

**Read, and not run:** the fall-back for a card with no stamps, the resampler's pairs of channels, and the joining of gaps in a storm. Nothing was found there.

**Not reached:** the real clock, and so load. A feed cannot enter a plant on trunks, so it never meets the grid.
