# How many streams a native receiver plays on one core

The aim was twenty times GStreamer's, and at least five. Every figure here is from a virtual machine whose load average
was 45 to 200, on four cores that were kept free of it. They are single runs, and the same trial varied by a third.

## The problem

At first we played 108 streams, against GStreamer's 39. At 64 the core was already 72% busy, and the profile was nearly
all kernel: `recvmmsg` takes a lock, copies and frees for each datagram, and the node was woken for every few.

## Options

The share of the core, for stereo on two legs, from the same feeders:

| | 128 streams | 200 | 260 | 315 |
|---|---|---|---|---|
| sockets, woken by each arrival (the baseline) | 63% | 75%, in a trial that the feeders spoilt | | |
| sockets, resting between ticks (`--sockets`) | 43% | 77% | | |
| **packet rings, resting between ticks** | | 22% | 22% | 47% |

From native senders, both socket designs lost samples at 240 streams, with the core full or nearly.

- **Resting** saves the wake-ups, which matter only until the core is busy anyway. It costs up to a sixteenth of the
  latency, so a device with fewer than 16 packets to a tick never rests.
- **A ring** has no system call for a packet. The copy has not vanished: the kernel makes it where it takes the interrupt.
  With three writers to a ring that was half of a feeder's time, much of it on the ring's lock. The feeders took about a
  quarter more in all than with sockets (2.3 cores against 1.6 to 1.8, at 200 streams).
- The ring also costs `cap_net_raw`, 13 MB or more for each leg, and the firewall's say. [native-world.md](native-world.md)
  turned raw frames down for those reasons. So it carries only incoming media, and sockets remain.
- Not built: `TPACKET_V3` hands over a block on a timer of whole milliseconds, too slow for a latency of 4. GRO merges
  datagrams of one flow, and ours come one to a flow each millisecond. A socket for each stream adds system calls.

What is left is cache misses: the merge's slot (18%), the frame that another core wrote (20%) and two look-ups (17%).

## The benchmark was the harder part

| Senders | Cost of a datagram | What happened |
|---|---|---|
| native devices, through bridges (as in the baseline commit) | 10 to 15 µs | 264 streams took 8 cores, and the senders lost packets before the receiver did |
| a feeder of raw frames on both legs | about 5 µs | 260 streams from three cores |
| a feeder for each leg | 3 to 4 µs | 315 from three cores, in one try of two |

We first took the losses for the ring's. They came in multiples of one sender's streams, with the core a third busy. The
benchmark now says when the feeders were at fault. **So the receiver's own limit has not been found.** 360 streams lost
samples once, at 67% of the core and with the feeders 78 ms late.

To be fair to GStreamer it has large sockets, no clock to wait for, files in memory, and two tries. Batch scheduling and
`mode=none` changed nothing at 20, 28 or 36 streams. It fills the core at 30, and then batches its way to 62, where it
passes about one try in two.

We wanted to charge the kernel's delivery to the receiver's core as well, by RPS. An unprivileged namespace may not set
that, so it was not measured.

## Failover against ptp4l

We expected to win. Killed at the same moment, eight times, until the last of four followers named the backup:

| | Median, s | Range |
|---|---|---|
| corvane | 0.53 | 0.34 to 0.61 |
| ptp4l at ST 2059-2's defaults | 1.03 | 0.94 to 1.22 |
| ptp4l at our Announce rate and timeout | 0.48 | 0.41 to 0.59 |
| ptp4l with a timeout of two Announces, the least allowed | 0.36 | 0.29 to 0.46 |

On a flat network the timeout decides, and tuned alike the two are level. What we add is that the takeover keeps the
phase, and that cannot be compared here, where ptp4l may not steer a clock.
