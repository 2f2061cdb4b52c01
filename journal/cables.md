# What the cables cost

## The problem

After a pause a plant must clear its backlog before the latency runs out, and it clears it no faster than its busiest
switch. On the Xeon machine the core switches took 35% of a core each over rings, and 60% over sockets, where the whole
festival took 26 cores and broke `play` in nine quiet seconds.

Unless it says otherwise, a figure is one run of Stenholt at 100 ms, 8 or 9 s long with no faults, on a 32-core Xeon virtual
machine on which other work kept up to a dozen cores busy. Its cores differ twofold in speed from minute to minute.
Loads are sampled late in the run. "All" is the report's `cores`, which in so short a run is inflated by the start.

A profile put 3.2 of the switches' 6.6 cores in three places: reading the ring, taking a buffer from the pool, and
writing the ring. Each is a miss in the cache, and so is the 0.8 of a core that the devices spent on their own pools. So the
cure had to be fewer lines touched, and not fewer instructions.

## Fan-out without copying

| Design | Why, or why not |
|---|---|
| every sender keeps its frames, and all rings carry references | all 666 processes must map and touch every sender's memory: by estimate 600 MB of page tables. Not built |
| a switch borrows the ring's bytes | saves one copy of three, and a frame that waits in a queue would block the ring. Not built |
| **the first switch leaves the frame in a depot, and trunks carry its headers and a docket** | only 62 switches map it, and devices and the gateway see no change |
| **a device borrows the ring's bytes** | it keeps nothing that is due, so nothing blocks. Serves sockets too |

A depot has no counts and no locks. A bay is used again only when its frames are older than any node would take, and a
reader copies first and checks the bay's serial number afterwards. The first plan was a plain circle that the writer
overran. But then a burst that nobody planned for would have lost frames, so a full switch now sends them whole.

| Over rings | Core switch | Busiest switch | Switches | Hosts | All | MiB | Worst latency, host stall |
|---|---|---|---|---|---|---|---|
| before | 35% | 35% | 7.6 | 7.9 | 19.5 | 5,590 | 137, 40 ms: **`play` broken** |
| dockets, and devices borrow | 9.5% | 14% | 3.4 | 5.8 | 14.6 | 6,128 | 75, 59 ms |
| the same again | | | 4.2 | 6.7 | 15.1 | 6,098 | 119, 9 ms: **`play` broken** |

In the last run one hosts' core was 75% full while the switches' were under a third, so the hosts now get more of the cores.
With that, short-night held (seed 1: 12.0 cores, 6,227 MiB, 94 ms at worst, host stall 12 ms), and one of two further quiet
runs on the busy machine still broke `play` (138 ms, host stall 9 ms, again a host that was late for 15% of its turns).
These three runs had understudies, and those in the table had none.
Dockets cost 540 MiB. The last switch still copies a frame once for each device, which is a quarter of what switches now spend.

The test of a paused machine then failed six times of six, with the gateways 100 to 190 ms late, and dockets were the
suspect. Two of the six had none. It passed with dockets and without understudies twice of twice, and with neither twice of twice.

## Sockets

| | Core switch | Switches | Hosts | All | Worst latency, host stall |
|---|---|---|---|---|---|
| before | 60% | 10.6 | 12.4 | 26.3 | 194, 47 ms: **broken** |
| devices borrow, listeners tick at 4 ms, measured seats, bundles of 60,000 bytes | 46% | 9.1 | 8.8 | 21.1 | 84, 9 ms |
| the same, with understudies | | 10.9 | 10.1 | 23.8 | 200, 50 ms: **broken** |
| with understudies, and bundles of 16,000 | | 11.2 | 10.6 | 25.5 | 194, 52 ms: **broken** |

So sockets are not yet shown to hold at full size. `make soak` has the test, for a quiet machine of 32 cores.

`micro_bench --benchmark_filter=sockets` sends a turn's datagrams and reads them again on one core, with a warm cache.
That shows the most that each trick could save. The plant sends roughly 700,000 datagrams a second, by estimate.

| Way | Median of nine | Kept |
|---|---|---|
| 3,500 bytes, one `sendmmsg` for the turn | 1.56 µs each | as it was |
| a system call for each | 1.50 µs | so io_uring, which saves only calls, was not built |
| a connected socket | 1.32 µs | no: 0.2 of a core, for a socket on each port |
| no checksum | 1.40 µs | no: loopback computes none anyway, so this is the noise |
| never fragmented, so no IP identifier | 1.36 µs | no: it would fail where loopback has a small MTU |
| 60,000 bytes as four datagrams | 7.8 µs | |
| **as one** | 5.6 µs | for a big plant, at 700 MiB |
| as four segments, by GSO and GRO | 5.4 µs | no: loopback takes the long datagram as it is |

What remains follows the bytes. The kernel here zeroes each page of a datagram and copies it twice, and a switch copies
it twice more, all through cold memory. Dockets would end that, but a socket that did not carry the frame would not be a socket cable.

## Tried on half the plant

The machine's noise is larger than these gains, so the red switches had the change and the blue did not, in one run.

| | Red and blue, in cores | Kept |
|---|---|---|
| prefetch the pool's next buffers | 2.23, 2.30 | no |
| huge pages for a switch's heap | 1.79, 2.10; on an overloaded machine 1.17, 1.14, and over sockets 1.42, 1.47 | no: one run of three |

The wrong guess was that the pool's linked list made each miss wait for the last. The profile pointed at that very load.

[cold-turns.md](cold-turns.md) took up the pool and huge pages again, with a better way to measure them.

## Link-time optimisation

`-DCORVANE_WHOLE_PROGRAM=ON` optimises the media path as one, and its link takes 5 s.

| Measured | Without | With |
|---|---|---|
| the sim, both builds sharing one core | 16.56 s | 16.62 s |
| Stenholt's hosts and switches, one run after the other | 6.7 and 4.2 cores | 6.2 and 4.5 |
| half the amplifiers and half the switches each way, on an overloaded machine | 0.97 and 1.45 | 0.94 and 1.29 |
| two clubs side by side, three times | 0.45, 0.65, 0.84 | 0.56, 0.58, 0.64 |

That may be 5%, and it is not shown. It compiles those files twice, so it stays off.
