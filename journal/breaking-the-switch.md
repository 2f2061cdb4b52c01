# An independent test of the switch, memory ports, trunks and the installed rehearsal

The tester wrote none of this code. The plants had 6 to 9 real processes, with keys, detuned oscillators and real-time priority, on a host
with a load of 100 to 300 on 32 cores. Each night was judged by `--listen` recordings against the source, by each silence against the
reported gaps, and by each node's clock against the machine's raw clock.

## What broke

| Find | Seen | State |
|---|---|---|
| **GStreamer stalls in a plant with keys.** Its RTP session keeps a source for each CSRC, and a packet's tag is two new ones | The manual's recipe got 5.3 s of 25. It got 25.0 without keys, and so did `udpsrc` with keys. The old test listened for 1 s | Open, since a cure changes the packets. The manual has a recipe that works |
| **A flood of many streams costs other senders packets.** The limit is for each stream, at 16 times the usual rate | Eight streams of 8 channels at that limit: another box lost 8 packets in 5 s at their receiver, on one network. Four streams cost nothing | Open: `flood-of-many-streams-fills-a-link` |
| **A stalled first lane lost records**, and so made a hole in the evidence and in a `--listen` recording | 24 or 32 mono routes of 125 µs packets, and stalls of 300 ms: 4,800 to 16,800 records in 5 runs of 6 | Mended: `native/drain_pace`. One run of 8 still lost some, which was not traced. The log's thread has an ordinary priority |
| A node with its jacks swapped said `locked`, and played nothing | Gaps with no cause | It is refused |
| A switch with an unwritable `--disks` said nothing | | It warns |
| The first command of the switch's manual failed | `--out keys` needs the folder | Mended |

The first guess about the lost records was that the idle standby's queue is the smaller. Allowing for that changed nothing: the same 4,810 records went,
which with the queue's room is 92 ms of them. A look that fell between the stall and the takeover found no records, and the thread then slept for 80 ms.

## What held

| Tried | Result |
|---|---|
| A node, a sender, a grandmaster and the controller frozen, for 5 ms to 25 s; each switch process frozen or killed, and all frozen together | No wrong sample. Each receiver's silence equalled its reported gaps, to the packet. Locked clocks were within 3 ns |
| A node that rings, connects, plugs in or flaps its carrier without pause; scribbles on its rings; writes false times; echoes; or floods one address or group | No crash, no leak of descriptors, and no lost lock. The neighbour lost 55 packets in 66 s at 15 ms on one network, and a receiver on the other switch 35. That is like the host's own stalls, which hide any smaller harm |
| The first lane, the standby and control each stopped 100 times for 100 ms, at a random instruction, at 28 and 50 ms | No gap. At 9 ms there were some, all reported |
| 24 scattered and delayed mono routes, with edits, through such stalls | No wrong sample |
| Two nodes on one jack; two switches on one folder; another show's key; another file; few descriptors; a spare on a dead box's jacks | Each waited, refused or played, and said why |
| A new device or switch in the file, which moves the addresses, with red restarted and then blue | No gap |
| Racks and a link between switches on veths, pulled and replaced; ptp4l as a follower and as a false leader; GStreamer as a sender | Bit-exact, and the guest never led |
| The `frame_ring` target under ASan and UBSan | 558,000 inputs in 5 minutes, and no finding. Reading the ring found no race |
| Three deployed machines at 300 ms, with 2% loss and reordering: stalls of up to 4 s, partitions, restarts of each, a new address, another deployment's keys | No wrong or shifted sample. None of 21,455 comparisons of two clocks' claims was false |
| A modelled card with short, long and repeated xruns, three periods and three kinds of server | Back within two samples. With 1,024 frames and a mean lateness of 125 µs, it was up to 7 samples out for a moment while unmarked |

A first lane that stalls for over 4,096 packets reports gaps that the standby played, as [the design](../docs/design/media.md) says.
A healthy plant on trunks is always `FAILING` in `corvane status`, because its clocks are uncertain.

## Does `rehearse --installed` flatter?

No flattery was found. Each defect was planted in one amplifier of the club.

| Defect | Broke |
|---|---|
| one bit of one sample | `play` |
| one packet dropped, and not reported | `play`, `gaps` |
| a lane asleep for 1 ms more than the latency | `play` |
| outputs two samples late | `play`, `align` |
| stamps 2 µs out | `time`, and 15 bounds |

On bad-night with one seed, the installed nodes and the sim each missed and were excused 5,364 packets for faults. Their clocks were 88 and 77 ns apart at worst,
against 3 ns with exact stamps. The killed switch's log shows a second start.

## Not tried

Replayed datagrams on a live trunk, a retired generation of trunk keys, a user who may not plug in, a controller beside a device, and a real JACK server.
