# Multicast membership that no lost or replayed message can break

## The problem

The promise excuses a packet only when faults took it from both networks. Scenarios may lose, delay, duplicate and
replay control traffic while media flows untouched, so a switch that drops a wanted stream on a timer makes a gap that
is our fault. RFC 3376 does just that: after a leave, or a long silence, unanswered queries mean "nobody wants it".

## Leaves

Both rules are in `fabric/querier.cpp`, because guests need the first.

1. **Timers.** The standard rule, made generous: eight queries in place of two, and members that repeat themselves four
   times a second unasked.
2. **A challenge.** The query carries a fresh number, and the stream stops only on a "no" that repeats it.

One listener behind four switches. A leave that it really sent earlier, with all that followed from it, is replayed
about once a second for 100 rounds, while IGMP is lost at random (`Loss/Replay.*` in `tests/fabric/multicast_test.cpp`):

| IGMP lost | Packets missed with timers | With a challenge |
|---|---|---|
| 50% | 2,949 | 0 |
| 80% | 29,334 | 0 |

With all IGMP lost and nothing replayed, timers drop the stream after 30 s, and the challenge never does. It is quicker
too, since it need not wait out a silence: the path closes within 1 ms at 50 µs a hop, against 254 ms for each hop.
Its cost is that a frozen host keeps its streams, which only uses bandwidth that was admitted already.

Not built: a serial number in each report. It orders one life's messages, but after a reboot nothing says whether a new
number or a replayed one is current, so it would need a challenge anyway.

**A wrong guess.** The first replay test passed, and proved nothing: it replayed the old joins along with the old
leaves, and they cancelled the doubt. That showed only when the timers passed it too. It now replays leaves alone, and
insists that the timers fail.

## Where to send a join

Reasoned, not measured; only the last was built.

| Option | Against it |
|---|---|
| send every stream to the root, as to a multicast router | all media crosses every uplink, wanted or not |
| tell each switch where each sender is | guests and moved devices are not in the show |
| hosts announce themselves upwards, and joins follow | a restarted switch must hear from its whole subtree before it can route one join |
| ask all neighbours, then keep only the one that delivers | each new stream costs every trunk a record, and then its withdrawal |

The last needs no configuration, and is the same code for a first join, a restart and a sender that has moved. Its cost
is small because a report holds 121 records: 4,700 streams are 39 frames on a trunk. A switch with 4,700 streams is
whole again within 1 ms of virtual time after a restart. What would break it is thousands of joins for *silent* streams,
which stay asked on every trunk, four times a second.

## Checksums in place of the frame check sequence

Every hop must catch a corrupted frame, or a flipped group address would deliver one stream as another. Verifying UDP's
checksum does it with nothing added to the frame, so a capture stays standard. Nanoseconds for one segment:

| | Stereo, 308 bytes | 8 channels, 1,172 bytes |
|---|---|---|
| 16 bits at a time | 63 | 207 |
| 64 bits, into a 128-bit sum | 25 | 59 |
| two 64-bit lanes without carries (chosen) | 11 | 34 |

No checksum covers the Ethernet header, and one flip in a source address can name another real host and so misteach the
unicast table. A header exactly one bit away from what its IP header implies is therefore malformed.

## Speed

`build/bench/switch_rate`: 48 ports, 420 streams of 1 to 8 channels, through the queues and cables but with no sockets.
Three runs on fresh seeds, in millions of frames sent each second on one core:

| Mean fan-out | 1 | 4 | 16 |
|---|---|---|---|
| | 3.5 to 3.8 | 10.2 to 11.2 | 17.4 to 18.3 |

It has since doubled: see [the simulator's second look](simulator.md#a-second-look-at-all-three-speeds).
