# Promise check 9

A check of 0.2.0 against [the list of promises](../tests/audit/promise-list.md), by a model that wrote none of the code. Every verdict is model-labelled.
Every node was its own process, but for the nights in the sim. Results rest on what clients sent and got back, and on the recorded outputs. `corvane check` was a second opinion.
The list gained D197 to D203: changes of rate, takes, playback, the library, RAVENNA discovery, and backups after an old store.

**The first pass found five small bugs. None played a wrong stream, lost an acknowledged change or gave a false lock.** It ran on `e42c1e3c`, at a load of 65 to 230 on 32 cores.

## The nights

There were 78, with 21,359 requests and 1,617 faults. The ten seeds in bold went beyond the judge's limits.

| Night | Seeds |
|---|---|
| `sqlite` | mixed 99409, 99410; slow **99414**, 99415; waits 99416, 99417; keepers 99486, **99487**, 99489; known **99493**, 99494 |
| `etcd` | known 99411, 99412; pairs 99476, 99477 |
| `day-sqlite` | keepers 99301, 99406, 99502 to 99504; mixed **99418**, 99419; slow 99480 to 99482; desks 99483 to 99485 |
| `day-etcd` | desks 99413; keepers 99495, 99496 |
| `native`, on the wall clock | 99319, 99404, 99405, 99506, **99507**, **99509** |
| `day-native`, on the wall clock | mixed 99407, 99408; desks **99490**, 99491 |
| `venue`, on the wall clock | 1 twice, 99402, 99403, 99441 to 99443 |
| `restore` and `live`, on the wall clock | hall 99500; club 99501 |
| `sim` | hall 99460, 99461, 100460; club 99462, 100463 |
| `clocks-sim` | 99470, **99471**, 99472 to 99475 |
| New: `many_receivers` | 99421 to 99426 |
| New: `studio`, on the wall clock | 99430 to 99435, **99436**, 99438, 99439, **99510**, 99511 |

The ten trials of stores (99450) and three of edited shows (99505) all held.

## Bugs

| What happened | Needs | Promise | Seen in | Now |
|---|---|---|---|---|
| An export had an acknowledged patch, and the next had the routes from before it. It was marked only as "the routes it played" | A receiver's last status is from before the switch, and another edit is queued | D58, D203 | `sqlite slow 99414` | Mended |
| A tone of 1 s sounded in full, 4.4 s after its command | It waited behind a cue while show time went back 5 s | D143 | `day-sqlite mixed 99418` | Mended |
| A sender's files fell silent 223 ms before the others, with no gap reported. The code chooses this, as it cannot tell that stop from an old one | It starts between `playback stop` and its sample | D200 | `studio 99436` | Open |
| Our streams were not offered by mDNS for as long as we watched, which was 15 to 25 s | Red's address changes about 2 s after the controller starts: 3 tries of 3. At 1 s and 10 s it recovered | D202 | By hand | Mended: it takes 12 s |
| `corvane check` said that 18 packets played seconds late. They were in time, and their record was written at the thaw | An installed device is frozen for 6 s | D60 | `day-native desks 99490` | Mended |

## What else went beyond the judge's limits

| Night | What | Cause |
|---|---|---|
| `native 99507`, `99509` | B4 and B9: lost packets, and a change of leader | The host stalled for 950 and 399 ms, at a latency of 250 ms (L2) |
| `studio 99510` | B4: gaps of up to 388 ms, all reported, at a latency of 400 ms | Probably starvation. A sender's lanes paused several times in a row, though an idle thread never waited 100 ms then |
| `sqlite known 99493` | D58: for 5 s, routes were listed under their streams' earlier names | An old store that could not hear the latest show, as in L49 and in the last check |
| `sqlite keepers 99487` | D1 and D34: an output kept a delay of 70 samples | The judge is wrong. An apply had removed the scene's route that named another delay |
| `clocks-sim 99471` | D14: a lock came 197 ms late, on an earlier build too | The judge is wrong. The clock slewed for 21 s, and it allows only for the error of the last 10 s |

Within their limits these broke too: B4 (L2 to L4, L21), B8 (L10), B10 (L14), D22 and D141 (L21), D46 and D58 (L49), and D59 (L7, on 13 nights).

## The large changes

| Change | Result |
|---|---|
| Packed lists of receivers, and restores read in steps | Held, with 36 receivers and 16 scenes. The controller was killed amid most requests, and came back with a kept, older or empty store. All 3,447 timed switches were on their request's one sample |
| The shorter lead of a scene | Not tried: it begins at 301 receivers |
| Backups after an old store | Held, also on 99301, which broke it in the last check |
| Noise when an apply removes a WAV stream | Not heard in six `native` nights, with 99319 among them |
| Gaps at a power-up | No unreported one was found. The silence itself still breaks B4 (L3) |
| Shared claims, and blocks handed over together | Held, with 71 mono routes of one stream on two lanes, each stopped for longer than the latency |
| 96 kHz, takes, playback and the library | Every sample was its own and in its place, but for the early stop. A change of rate (D197), a full disk, pictures and GStreamer were not tried |
| RAVENNA discovery | Held through a kill, a pulled cable, a replaced interface and a late address. No session was patched |

We falsified a clean `studio` night in five ways, such as moving a take by one frame. Its judge caught all five. That of `many_receivers` was not tried so.

## The judge's false alarm on `venue`

`venue mixed 1` once broke B5 on an earlier build. That record was not kept, and the seed held in four more tries, two on each build. Seed 99445, one of six others on that build, did break B5.
JACK had two xruns on the busy host, and the amplifier rightly reported 33 ms of `overrun`. But its recording is made before the sound server, so the judge called the report false.
Pausing `jackd` for 150 ms in seed 1 gives the same. So this is the likely cause, though not a proved one.

The night now notes each xrun in the server's own log. A gap that is reported over recorded sound just then counts as B4, within L2. All else is judged as before.

## While the fixes came

| Build | Held | Went beyond the limits |
|---|---|---|
| `54a76882` | `sqlite slow` 99414, 99538 to 99540; `day-sqlite` 99418, 99541 to 99543; `many_receivers` 99534, 99535; `venue` 99525 to 99527, 99529 | `day-native` 99530 to 99533; `native` 99536, 99537; `venue` 99528 |
| `542c4141` | `native` 99553; `studio` 99521 | `day-native` 99550, 99551; `native` 99552; `studio` 99520 |
| `e42c1e3c`, at the same time as that | `day-native` 99551 | `day-native` 99550; `native` 99552, 99553 |

**All 14 that broke were on the wall clock, and all lost packets (B4).** Five also broke B9, and in 99531 an output sounded for 2 ms after its mute was due (D140).
Real-time benchmarks were seen on the host then, and the rehearsals measured stalls of 170 ms to 2 s. We suspected the new build, so we played two builds side by side.
Both lost packets in the same second. So we blame the host (L2), though in five nights no measured stall was as long as the latency. Senders then had short turns about 100 ms apart, for a second or more.

In `studio 99520` a take also had two packets that came 1 to 2 ms late, and were reported as a gap (B5, D199). They were the right samples, in the right place.
Three more `studio` nights are void, since we gave them an old libcorvane. Seeds do not fix how clients interleave, so the two that were repeated do not prove their mends.
