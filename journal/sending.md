# Sending near the roofline

One `sendmsg` for each packet and leg was 90% of a sender's time. A core sent 80 stereo streams, and under half of 1080p50.
The figures in the first three sections are from a 32-core virtual machine under a load of 60 to 150. Each is one run.

## The roofline

[The program](../experiments/sending/roofline.c) sends batches of 64 into a veth, so each figure includes the far end's receipt.

| µs a datagram | 300 bytes | 1,164 | Streams a core, if we cost nothing |
|---|---|---|---|
| `sendmsg` | 5.39 | 5.81 | 93 |
| the same, beside our own receive ring | 6.40 | 6.93 | 78 |
| `sendmmsg` | 5.03 | 5.38 | 99 |
| a packet socket and `sendmmsg` | 2.79 | 2.32 | 179 |
| AF_XDP, copying | 1.97 | 2.09 | 254 |
| UDP GSO, 32 at once and never cut up | 0.17 | 0.24 | one group at a time only |

The system call is 7% of the cost, and routing is half. A transmit ring would only save what `sendmmsg` has saved already, so we built none.

- **Audio goes through a packet socket.** It keeps the queue discipline, so a backlog cannot overflow a card's ring, and `tcpdump` and `tc` still work.
- **AF_XDP would save another 0.8 µs, and was not built into the device.** It passes by both of those, and a queue takes one socket's memory, which two lanes could not share without waiting on each other.
- **GSO is for pictures of 50,000 packets a second or more**, in bursts of 12. ST 2110-21 allows a wide sender 16. We did not measure that on a wire, and a lane that wakes over 18 µs late exceeds it.
- Without `cap_net_raw`, and for a group that any program on the machine has joined, it is `sendmmsg` on a UDP socket. No local socket hears a packet socket.

## What each change gained

By `bench/sending`, with keys.

| Change | Before | After |
|---|---|---|
| batches through a packet socket: 50 streams | 82% of a core | 44% |
| rings stop looking at outgoing frames once every stream is heard from the cable | 15% of a sender's profile | lost in this host's noise: 82% and 89% at 100 streams |
| GSO bursts: 1080p50, which is 2,140 Mb/s | 716 Mb/s | 2,033 |
| `memcpy` for `std::ranges::copy`, which GCC 12 made a loop of bytes | 2,033 Mb/s | 2,140 |
| the standby sends nothing beside a lane that is only busy: 100 streams | 124,500 packets a second, 101% | 100,000, and 75% |
| the standby looks at a route's claim first: 256 mono routes | 13% of the profile | 4% |
| the test signal is made once for a packet, not for each route | 9% of the profile | under 2% |

## Wrong guesses

- We thought that a filter would keep our own frames out of our rings for nothing. The kernel clones each frame before it asks the filter.
- The first large picture showed one packet in 500. A veth passes a burst on whole, and the receiver's ring had room for one packet. Rings now read such a frame from the socket and cut it up.
  That flatters the receiver here, since a real card delivers 216,000 single packets on each leg.
- A lane told the standby of each packet as it handed it over. With batches a stalled lane would then hold packets that the standby took for sent, so it tells only after they have left.

## What is left

**Streams.** On [a machine of its own](earlier-benchmarks.md#sending) a core sent 140 to 174 streams' worth, against the packet socket's roofline of about 179.
160 with time to spare therefore needs AF_XDP. We expected the calm machine to be a third faster than the busy one, and at the limit it was not.

**Pictures.** The camera's lane took all of its 95%, and two runs of three had gaps. Its profile is the tag's SipHash, 18,000 wake-ups a second, and the interrupts that steer a veth's work to other cores.

**Mono routes.** 512 of them at 125 µs are 4.1 million hand-overs a second, so a core has 240 ns for each, less the 40% that sending takes.
Each reads the clock, makes a claim and writes a record. One hand-over for all of a packet's routes would be 64,000 a second, and needs another `Playout` and other evidence.

**A small device is its wake-ups.** Playing one stream, the lane woke 1,280 times a second at 55 µs each, and two thirds of its profile was inside `ppoll`.
At 4 ms, a packet and the skew window leave 1 ms, so a lane that sleeps through packets can miss a late leg's. A lane that knew it had no hole could sleep through every other one,
but would give up a third of what it has in hand against a stall. We kept the margin, and changed nothing. Idle, control wakes 41 times a second, the lane 20 and the log 13.
