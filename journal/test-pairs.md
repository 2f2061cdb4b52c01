# Tests that cannot be in lockstep

## The problem, and how we knew

Lockstep needs one machine, `phy` stamps and only our own processes. The tests of real interfaces, wall sockets, JACK, stock
peers, `kernel` stamps and several machines have none of that. They asked "is it right?" and "is this host punctual?" at once,
and had grown [excuses for stalls](stopped-machine.md). With the excuses, three were laxer than they began: JACK's tone
was not judged for a second around a stop, a recording could skip, and the relayed stream was compared only where both sounded.

## What was chosen

One test body runs at up to three *paces* ([pace.py](../tests/blackbox/pace.py)).

| Pace | Clock | Latency | Waits | Runs in |
|---|---|---|---|---|
| `content` | real | 2 s, the longest allowed | for a condition, up to 300 s | `make test` |
| `deadlines` | fake | the first limit | the first limits, in fake time | `make test` |
| `realtime` | real | the first limit | the first limits, with no excuse | `make realtime` |

The [fake clock](../tests/fake_clock) is a preloaded library and a small driver. The library replaces a program's clocks, sleeps,
`ppoll` and socket stamps. The driver advances time only when every thread on the clock is asleep or blocked, and never faster
than real time. Processes, sockets, bridges, packet rings, disks and signals stay real, and so do jackd, ffmpeg and GStreamer.
So a program is late on it only if it sleeps too long or misses an event. The product's one seam is that the rig's direct system
call for sleeping goes through the C library when a library is preloaded.

**What it cannot see.** Work and blocking calls take no fake time; `test_turn_work.py` counts those. Its stamps have no noise,
so each test of real stamps keeps a part on the real clock. It reaches `timerfd` only in ptp4l, and not Go's runtime, so not
ptpd's timeouts, nor etcd. A short sleep ends up to 1 ms late, so it says nothing about latencies near 4 ms.

## Old tests and new

"Same" means the same body and assertions as the `realtime` test. Every old test stays, as `[realtime]`, at the limits given here.
They were taken from `3085183`, the last commit before these tests had excuses, and for JACK from `4a7fa13`. No earlier commit has tighter ones.

| Old test | First limits, all at 100 ms | Content, on the real clock | Twin, on the fake clock |
|---|---|---|---|
| native: red and then blue pulled | 10 s bit-exact at two devices; DSCP | same | same |
| native: an interface removed | 5 s bit-exact; rejoined within 2 s | same, waiting for the join | same |
| native: a flood of junk | 3 s bit-exact; over 1,000 malformed in 4 s | same, waiting for the count | same |
| native: hundreds of joins | 802 joins, and 100 packets by the third report | same, waiting for both | same |
| native: no packet ring | 1 s bit-exact | same | same |
| test_host: stops of native devices | five of 45 ms and two of 75 cost no sample | same | same, and exact. A stop of 105 ms of either device must be noticed |
| wall socket: a guest on a veth, and on a tap | 1,000 packets in order; stream stops 1 s after a leave; ARP in 1 s | same, waiting | same, and no packet over 50 ms late |
| foreign routes: three tests of one night | `play`, `gaps`, `ack`; no avoidable gap | same | same |
| foreign streams: on our clock | 2 s bit-exact; 96,000 samples equal to ours | same | same |
| foreign streams: bad SDP or SAP | 1 s bit-exact | same | same |
| foreign streams: ffmpeg and GStreamer play ours | 1.99 s and 3 s bit-exact, with no skip | by the twin (1) | same |
| foreign streams: we play theirs | 2.5 s, then 1 s, bit-exact | by the twin (2) | same |
| foreign streams: pictures, each way | 75 pictures; three in order on each display | by the twin (1, 2) | same |
| JACK's tone | 11 s with no click over 1e-4; level within 1%; pitch within 10 ppm; no gap | clean sound on each leg alone (3) | same; and the content test, with no gap |
| stock PTP: we follow ptp4l | within 50 µs for 5 s, from 2 s after its first reading | same, once it has come that close | same |
| stock PTP: the four others | 200 µs; 5 ms; each choice within 30 s | same, waiting | none. Their patience is 300 s where it was 30, and no follower may ever name the guest |
| machines: a machine killed (four tests) | every promise; no avoidable gap | by the twin (4) | same |
| machines: paused, and returning | every promise | by the twin (4) | same |
| machines: other options | named within 30 s | by the twin | same |
| machines: each controller's killed (`soak`) | acknowledgements in three windows | **none**, because of etcd | **none** |
| `kernel` stamps between machines | no avoidable gap; locked under half the time | no false lock or bound, wrong packet or unreported gap, until every route has played (5, 6) | same; and every promise with a third of the clocks locked |
| `kernel` stamps, bad night (`soak`) | every promise; no bound exceeded | no false lock or bound and no wrong packet, on the short night (5) | same; and the short night in `make test` |
| outside audit on machines (`soak`) | every promise, at 300 ms | by the twin (4) | same |
| NMOS by mDNS | the better registry within 30 s | by the twin | same |

We expected a latency of 2 s to shield every content test. It does not, and the twin checks the same content bit for bit:

1. A peer's socket holds under half a second of 64 channels. On a loaded host ffmpeg's recording broke after 0.043 s.
2. A sender with its own clock may not run over 200 ms ahead of where it was first heard, so a stall at that moment makes it slip.
   This is by reading the code: the two tests passed the one time that they were tried so.
3. The dummy card loses the time for which its host stalls, and the bridge must then jump. What it skips is reported as a gap.
   At a load of over 100 the box also sent only 600 to 800 packets a second for 7 s, and 1,301 missed a latency of 2 s.
4. Under stops of 300 ms, three machines missed 76,837 and 131,450 packets at a latency of 2 s. The gateway's rings were full.
5. One machine missed 412 packets at 2 s in one such run of two, to full socket buffers. Both broke `election` and `status`,
   which have time limits. So no content test judges those two, or `rejoin`.
6. Nor do these two judge what the report counts as `overdue`: see [the test that failed on a busy host](bugs/bug-real-stamps-test-fails-on-a-busy-host.md).

The C++ tests needed no change. Those of `worlds`, `store` and `api`, which alone read a real clock, passed three times
under the conditions below. Two of them need two users, and say that they are skipped without root.

A content test then failed in earnest, at a load of 146: a native sender sent 550 packets a second until it was 2 s behind. It sent 8 ms of
its backlog at most in a turn, and its turns were further apart than that. That was the product's fault. A sender that is still behind now sends twice what
has come due since its last burst.

No sender catches up on a host that gives it less time than its packets cost. So content tests of sound now forgive silence, but no wrong sample, and
wait for the sound to go on. Their twins forgive nothing: see [the tests that failed on a starved sender](bugs/bug-native-tests-fail-on-a-starved-sender.md).

Two more faults were the tests' own. The NMOS registry's thread spun after its test, and held back the fake clock of a later test in the same
worker for good. And the etcd store's unit test waited for a commit that had timed out on a loaded host; it now tries again, as a controller does.

## Options

| Option | Result |
|---|---|
| A C++ test for each loop, over fake sockets | Not built. It needs a seam in five loops and a model of the kernel, and would check a new script, not the old one. |
| A fake clock that stops at every alarm | Right, but three machines ran at 0.07 of real time, at a load of 80 on 32 cores. GStreamer also spun for ever, on a deadline that it rounds to a microsecond. |
| Ticks of 1 ms for every sleep | Quick, but the card's periods of 42.667 ms then jitter, and JACK's tone was 30.4 ppm flat where 10 to 30 is allowed. |
| **Ticks of 1 ms, and exact ends for sleeps of 25 ms or more** | Chosen. Three machines play 30 s in 43 s on the loaded host, and the tone is 21.1 ppm flat. |

We wrongly guessed that a datagram between machines could take no time. Gateways discard a round trip that 150 ppm of clock error
has made negative, so one machine never joined. And with `kernel` stamps, a frame sometimes crossed both gateways within one tick. Clocks then agreed
with each other within microseconds and said so, while the machines' rig times, by which they are judged, differed by 0.3 ms: `align` broke in four runs.
Stamping each departure 2 µs early did not cure that. Holding each datagram between machines for 50 µs, and so until the next tick, did.

A wait with an absolute deadline, if the library does not replace it, ends at once, because the real clock is ahead. Python's
`Event.wait()` then spun and held the clock for good, in two runs. The waits that these programs import are now all replaced, but for
`timerfd` and `sigtimedwait`. A new program may need another.

## How it was proved

*Hostile* means all of these at once: an ordinary user, two tests at a time on 2 cores beside 2 busy loops, and every process stopped
for 300 ms every 2 to 5 s. The rest of the machine had a load of 40 to 100 meanwhile.

| Run | Result |
|---|---|
| All 62 unmarked tests, hostile, before the two mends above | the tunnel of no length failed two passes, and `Event.wait()` hung two |
| The same after them | 60 passed, and 2 were skipped because that user may not make a tap. About 6 minutes in all |
| The twins of `kernel` stamps between machines and of the paused machine, hostile, six times more | 12 of 12 passed |
| All 62 as root, 8 at a time, at a load of 70 | passed in 82 s. The longest took 49 s |
| The `soak` twins: the bad night on `kernel` stamps, and the outside audit | passed, though not tried hostile |
| The 36 `realtime` tests that are not `soak`, once, at a load of 60 to 100 | all passed, in 291 s. The `soak` ones were not run |

The stops were by signal, so the kernel ran on. The host had `net.core.rmem_max` at 4 MiB; Debian's 208 KiB was not tried.

Each loop was made to sleep once ([defects.toml](../tests/defects.toml)), and its twin failed:

| Loop | Sleep | What the twin said |
|---|---|---|
| native node | 150 ms | 2,448 samples differ |
| wall socket | 150 ms | a packet 151 ms late |
| JACK's ports | 90 ms | a gap |
| `kernel`-stamp cable | 150 ms | `play` broken, 5,644 avoidable gaps |
| gateway | 150 ms | `play` broken, 931 avoidable gaps |
