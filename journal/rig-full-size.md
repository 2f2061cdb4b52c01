# The rig at full size

## The problem

Stenholt is 666 processes and 3.6 M deliveries a second, and must fit 22 cores and 8 GiB. The first rig took 26 cores
and broke `play` from its second second.

Unless it says otherwise, a figure is from a 32-core AMD EPYC virtual machine whose host has other tenants. It is a hard
place: a plant that only moves frames over sockets, which took 13 cores on the design's machine, took 23 to 24 there and
delivered 87% at best. One run a figure; the same build varied by up to 4 cores from hour to hour.

## Starting

Each process first parsed the show, written out in full: 30 ms and 9 MB apiece, and 2.3 s to launch and end a run
(20 Intel cores). A snapshot of the parsed structs made that 0.8 s, and follows new fields without being told.

## Cores over sockets

| Tried | Result | Kept |
|---|---|---|
| first version, switches ticking at 250 µs | 26.0 cores | |
| reuse the latest frame buffer; take a backlog in batches | 25.5 | yes |
| one bundle for each of a host's turns, not each of the switch's | 27.1 → 26.0 | yes |
| no address randomisation, so that processes share branch predictions | an amplifier's turn 15 → 12 µs (Intel) | yes |
| huge pages for the heap | 15 → 17 µs | no |
| link-time optimisation, without PIE | 15 → 12 µs, and two minutes to build | not yet |
| bundles of 60,000 bytes for 16,000 | within the noise | no |
| ticks of 1 and 2 ms for 250 µs and 1 ms | 27.5 → 25.2; club 1.2 → 0.6 (Intel) | from 50 ms of latency |

The wrong guess was that waking is the cost. An empty sleeper takes 3.5 µs a wake, and halving the hosts' wakes saved
them 0.4 of 12.7 cores. The profile was flat, with over half of it in the kernel, and each process's cost followed its
bytes. That points at memory traffic: a frame is copied four times at each hop, two of them through cold kernel buffers.

With all of that, bad-night over sockets took 20.0 cores and still broke `play` (219 ms at worst, host stall 64 ms).

## Rings instead

Eleven quiet seconds, one after another on one machine:

| Cables | Ticks, switch and host | Cores | Latency needed: p50 / p99.99 / max | Host stall |
|---|---|---|---|---|
| sockets | 1 ms, 2 ms | 20.9 | 7.0 / 19.4 / 30.8 ms | 8.2 ms |
| rings | 1 ms, 2 ms | 11.2 | 5.8 / 10.6 / 14.0 ms | 9.2 ms |
| rings | 500 µs, 1 ms | 12.6 | 3.6 / 7.7 / 11.6 ms | 4.4 ms |
| rings | 250 µs, 1 ms | 13.9 | 2.9 / 6.9 / 10.3 ms | 5.5 ms |

So a big plant gets rings, which cost 2.5 GiB, and a small one keeps sockets, which are closer to real cables.

## Bad-night over rings, at 100 ms

`bench/festival`, every run. All had a cold start within 2.9 s, an election within 0.42 s and a settled spread within 57 ns.

| Ticks | Seed | Verdict | Latency needed: p50 / p99.99 / max | Host stall | Cores | MiB |
|---|---|---|---|---|---|---|
| fast | 493273767 | held | 2.9 / 43.5 / 86.6 ms | 47.1 ms | 16.0 | 6,839 |
| fast | 3530247232 | **`play` broken** | 2.7 / 100.7 / 150.6 ms | 49.9 ms | 14.2 | 7,395 |
| fast | 193538796 | **`play` broken** | 2.9 / 78.6 / 142.4 ms | 50.0 ms | 14.4 | 6,365 |

The hosts' cores were half full and the switches' a third, and a core that fills is taken away for 50 ms
(rig-stalls.md). So the hosts were given more of the cores, and rings the slow ticks too when there is latency to spare.

| Scenario | Seed | Verdict | Latency needed: p50 / p99.99 / max | Host stall | Cores | MiB |
|---|---|---|---|---|---|---|
| bad-night | 242082803 | held | 5.8 / 11.3 / 12.8 ms | 2.7 ms | 9.6 | 6,919 |
| changeover | 4273971136 | **`play` and `ack` broken** | 5.6 / 100.0 / 100.0 ms | 5.7 ms | 10.3 | 8,244 |

That is one run of each, and the host was quieter than before, so it does not yet prove the cure. The changeover's failure
was not lateness: five acknowledged routes never ran, the first at broadcast-radio. It also passed 8 GiB, and its
slowest reboot took 6.6 s to play.
