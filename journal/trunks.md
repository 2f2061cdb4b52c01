# Trunks between machines

**The problem.** What `deploy` wrote ran on four rented machines, and 80 devices with 64 streams played 2.6% of their packets: VXLAN sends a datagram for each frame, and the machines' paths carry about 150,000 a second.
After a minute the clocks' bounds were still 2 to 10 ms, so the backup grandmaster could not have led. Idle, those paths' delay over the quickest was 0.2 to 0.8 ms at the median, 4 ms at p99, and 12 to 22 ms at worst.
The rig's fleet already packed and repaired, but only for the rig.

## Time

| Option | Outputs apart after 10 s, eight seeds | |
|---|---|---|
| Stamp PTP as it arrives | 402 to 1,065 µs, with bounds of 5 ms or none | Eight exchanges a second seldom include a quick one. |
| Fit offset and rate to the probes in the trunk, and hand the clock that model | not built | A second estimator, whose bound would need its own proof, and a new way into `timing::Link`. |
| **Stamp PTP as if it had been as quick as the quickest recent probe** | 8 to 36 µs; 28 to 68 µs under an even jitter of 5 ms | One number for each direction. `src/timing` did not change. |

The first row has three or eight machines and both kinds of jitter. The last has four machines.

The chosen one needs no rate, because an old probe is made slower by all that two oscillators can part. The stamp is then never early, which is all that the clock's bound for software stamps assumes.
The ageing also sets the window by itself: where quick probes are rare, an older one still wins. A limit of one second was added on paper, before any run: without it, a path that grew by 20 ms would be followed at 200 ppm for 100 s, and both ends would take their oscillators for equal meanwhile.
Forty seeds each of a takeover, warming by 0.5 ppm a second, 2 ms of delay that changes sides, and a round trip that grows from 80 to 120 ms gave no false bound.

**A wrong guess.** The Kalman filter is tuned for nanoseconds and independent noise, and was expected to need a mode for these correlated stamps. Its noise meter coped.

## The handshake

Noise's NNpsk0 has one flaw here: its first message can be replayed, and a listener cannot tell.

| Option | |
|---|---|
| A timestamp in the hello, as WireGuard has | A machine may have no calendar, or an old disk. |
| Keep several half-open sessions, and limit their rate | Enough recorded hellos keep a real caller out. |
| **A token that the listener draws again after each use** | One more round trip, one half-open session, and no state on disk. |

A trunk's key is derived from the show's secret and both ends' names. With only the newest generation, copying one hub's new folder would have cut off every machine below it. So each end has a key for each generation that is not retired.

## The cipher

| For 1,431 bytes, best of 50 on a busy Xeon | µs |
|---|---|
| libsodium 1.0.18, ChaCha20-Poly1305 | 1.83 |
| libsodium 1.0.18, AES-256-GCM | 0.93 |
| OpenSSL 3.0, ChaCha20-Poly1305 | 1.47 |
| OpenSSL 3.0, AES-256-GCM | 0.59 |

With ChaCha alone a frame of 1,200 bytes cost 6.3 to 7.7 µs at both ends together, against VXLAN's 8.9. So the ends now choose AES where both have it, and on a less busy day it cost 3.5 to 4.0 against 7.1.
A quarter of VXLAN's cost is 2.2 µs, and libsodium's AES alone takes 1.6 of those, so that target is out of reach for long frames. The rest is mostly the kernel's two copies.
A later trial on a busy EPYC gave 0.37 of VXLAN's cost for 1,200 bytes, 0.28 with runs passed whole, and 0.13 for 200 bytes. VXLAN lost over a fifth of its frames there. With libsodium 1.0.22 the figures were the same.
Batches of 32 kB would make longer runs for GSO, but one lost datagram would then hold up four times as many frames. That was not tried.

## Repair

The fleet's tunnel moved to `src/trunk` as it was, with its detours, which only the fleet uses. Three things changed, each by reasoning and then held by a test.

- It asked at once for any datagram that was overtaken. A repeat is now marked, so the receiver can learn how late originals come, and wait that long.
- It waited two round trips between asks, which leaves two tries in 300 ms over 80 ms. Now only the second ask waits for an answer.
- It searched all of its room for half-built batches at each new one, which is thousands of entries at 800 Mb/s.

## Whose switches

| Option | |
|---|---|
| Share the show's own switches out between the machines | Both switches of a zone would be on its nodes' machine, so a second grandmaster of that zone would hang on one machine for both colours. Many real shows describe no switches. Not built. |
| **A switch for each machine and colour, in no show** | The overlays' trees and placement serve as they are. |

Such a switch signs PTP with the plant key, and the controllers retire a key as soon as every node has the next. A switch that they did not know would have gone deaf at the first change of keys, and taken time from its whole machine.
So `deploy` names them to the controllers, which give them keys and wait for them.

systemd makes up a user for each service only as it starts, so a switch cannot be told its nodes' users. They share a made-up group instead. systemd has loaded those units, but has not started them.

A port for each trunk would have been simpler than one shared port, but would have needed a range opened in each firewall.

## What `deploy` refuses

The costs in `deploy/capacity.cpp` are the least that were measured, so that it refuses only what cannot work: 0.45% of a core for an idle node, and 2.5 µs for each packet received and 7.5 for each sent. They give Stenholt 11 cores, where its nodes took 10 to 12 at 100 ms.
A frame on a trunk is put at 0.4 µs and 1.2 ns a byte at each end.

## Placement

Nodes were shared out in the show's order. Narrow Stenholt then put 1,174 Mb/s on red's hub, and ten sites 3,671, where the rented machines carry about 900.

| The busiest of 12 machines, for narrow Stenholt, in a model | Mb/s |
|---|---|
| The show's order, with groups of 8 | 1,159 |
| Groups of 3, 4 or 6 | 1,037 to 1,148 |
| A trunk between every two machines, and no hubs | 964 |
| **Each node moved to where the trunks are strained least, with 25% of slack in cores** | 394 |
| The same with 100% of slack | 146, with the work on half of the machines |

**A wrong guess.** The hubs looked like the cause, but a mesh hardly helps: the stage boxes filled one machine and the consoles another. The search takes 0.1 s for Stenholt, and 6 s for ten sites.
For ten sites on 100 machines, groups of ten would follow the sites: without the search they gave 1,251 Mb/s, against 3,559 for groups of eight. They have not been tried with it.

## Rehearsing

The checker of a real show's evidence counted a packet as played even when its receiver had found it `wrong`, since no such receiver had ever had a source to compare with. It now breaks `play`.
The test signal depends on a stream's place in the show file, so with `--test-signal` the devices are given that file. That flatters a cold start.

A trunk's store for repairs was sized by its bandwidth, and zeroed. At 10 Gb/s a hub took 9 s to open eight trunks on a busy host. The store is now two halves that are used in turn, each only for as long as the latency, so it takes memory by the real load.

## Narrow Stenholt on twelve namespaces

Both runs were at 100 ms, on 32 cores that others were loading to between 100 and 450.

| Run | Result |
|---|---|
| Switches at ordinary priority, with the large stores | Trunks lost their carriers for want of a core. No grandmaster got its settings in 60 s, so nothing played. Why is not traced: with 19 of the nodes it took 2.3 s. |
| Switches at real-time priority | 30.6 million packets played, and none was wrong. 20.3 million were missed and reported, of which senders had skipped 5.6. The grandmaster had its settings after 6 s. The hubs sent 429 to 458 Mb/s, against a plan of 436, on 0.35 of a core each. |

## Testing without netem

The kernel that the tests ran on has no netem. `tests/probe/rough_path.cpp` delays, loses and translates addresses in a process instead, and can run on the fake clock. With repair and the floor taken out, all three tests on namespaces failed.
The fuzzer made 85,000 runs of the `trunk` target in four minutes, under ASan and UBSan, and found nothing.
