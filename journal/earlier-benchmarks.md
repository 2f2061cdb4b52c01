# Earlier benchmarks

These pages of [docs/benchmarks.md](../docs/lab/benchmarks.md) were overtaken by [rig-tail.md](rig-tail.md) and
[cold-turns.md](cold-turns.md). They are kept as they were written, so "now" in them is not today.

## The baseline

Later versions are compared with the commit whose subject starts with `baseline:`, through `make && bench/festival`.
The workload is `shows/stenholt.toml` under `scenarios/bad-night.toml`, in the rig with `phy` stamps, at a declared 100 ms:
666 processes, 1,740 routes and 428,000 audio packets a second on each network. Each run draws a fresh seed, and every
promise is checked. It wants 32 cores to itself.

It is **`879af702d356`**. Every run of it is here, in order, each on a fresh seed:
`bench/festival --scenario scenarios/NAME.toml [--timestamps kernel]`. The machines were two 32-core AMD EPYC virtual
machines that ran nothing else (the first row had its own), but their hosts have other tenants. *Withheld* is how long the
host kept runnable cores waiting, summed over the cores, for each batch of runs. The cables were rings, with 2.7 to 3.5 M deliveries a second.

| Scenario | Seed | Verdict | Latency needed, ms: p50 / p99.99 / max | Host stall, ms | Withheld, s | Cores | MiB | Cold start, s | Reboot, s | Election, s | Settled spread, ns |
|---|---|---|---|---|---|---|---|---|---|---|---|
| clock-wars | 1358514733 | **`play` broken** | 6.5 / 114.3 / 182.0 | 45.0 | 26 | 10.2 | 5,689 | 2.73 | 0.23 | 0.424 | 39 |
| clock-wars | 1495395990 | held | 6.9 / 19.4 / 40.6 | 15.1 | 113 | 12.1 | 5,686 | 2.80 | 0.25 | 0.429 | 41 |
| bad-night | 68033550 | held | 7.4 / 15.1 / 20.7 | 33.7 | 18 | 11.3 | 5,722 | 2.79 | | 0.424 | 59 |
| changeover | 3455705224 | held | 6.6 / 13.6 / 24.0 | 4.2 | with the above | 11.1 | 5,678 | 2.85 | 1.22 | | |
| bad-night, `kernel` | 1015080748 | held | 7.3 / 27.3 / 35.3 | 7.9 | with the above | 13.6 | 5,960 | 2.98 | | 0.402 | 98 |
| clock-wars | 4158131898 | **`play`, `election`, `status` broken** | 7.7 / 230.7 / 349.3 | 87.6 | 997 | 13.3 | 5,798 | 2.85 | 0.15 | 0.411 | 37 |
| bad-night | 253623431 | **those and `rejoin` broken** | 9.3 / 243.3 / 325.8 | 95.1 | 726 | 13.9 | 5,674 | 2.91 | | **8.080** | 59 |
| changeover | 1326472740 | **`play` broken** | 7.8 / 209.7 / 358.3 | 78.4 | with the above | 15.4 | 5,762 | 3.77 | 1.17 | | |
| bad-night | 4069553885 | **`play`, `election`, `status` broken** | 8.1 / 184.6 / 266.6 | 47.5 | 876 | 12.5 | 5,774 | 2.87 | | 0.406 | 60 |
| changeover | 3917165430 | **`play`, `election`, `status` broken** | 17.8 / 226.5 / 382.8 | 108.2 | with the above | 17.1 | 5,715 | 2.73 | 3.60 | | 32 |

- **Each scenario held in one run of three, where three were aimed at.** In the last five runs the host withheld three cores
  on average, and most of the machine for seconds on end. The first row broke from 51.8 s, and its cause is not known
  ([journal](rig-stalls.md#a-host-that-withholds-its-cores)).
- Reboot leaves out the wait for a route that only an absent controller knew. With it, changeover has given 6.59 s.
- With `kernel` stamps only PTP's timed messages crossed as datagrams.
- An earlier commit, on a calmer host, held bad-night and changeover three times each, and broke under clock-wars' flood
  ([journal](rig-full-size.md#before-the-baseline)).

**On a busy 32-core Intel Xeon virtual machine the festival does not yet hold.** The full-size short-night is in `make test`. Its last run
there, with dockets between the switches and other programs running beside it, took 15.3 cores and broke `play` alone: three
consoles and a recorder fell behind again and again (190 ms needed, host stall 11 ms), and 219,666 packets were missed.
That was not the machine's pause. On the idle machine it missed 3,482 (see the end of this page).

## Latency and cores, against the baseline

Commit `4d79a4c2ad31`, alternating three times with the baseline on an otherwise idle 32-core AMD EPYC virtual machine, on
fresh seeds. Figures are in the order of the runs. **The baseline's rig figures from those rounds were lost**, because
`bench/festival` failed on its older report. Those marked † are from its runs above instead: at 100 ms, and not alternated.

| | Must | Aim | Baseline | Now | |
|---|---|---|---|---|---|
| Stenholt, bad-night: lowest latency that holds three of three | 30 ms | 4 | 100 ms held one of three† (stalls 34, 95, 48) | 30 ms broke in all three (stalls 49, 50, 5) | **missed** |
| the same runs: p99.99 | 15 ms | 3.5 | 15.1, 243, 185† | 64.5, 58.5, 15.9 | **missed** |
| the same runs: max less host stall | 12 ms | 3.5 | under 0, 231, 219† | 79, 41, 34 | **missed** |
| club, likewise | 15 ms | 4 | lost | **7 ms** (stalls 2.4, 0.8, 1.1) | met |
| cores over sockets, against the do-nothing plant | 1.25× | 0.8× | not run | 1.04, 1.03, 0.83×, but two of our runs broke | **doubtful** |
| cores over rings, against the same | 0.75× | 0.4× | 11.3, 13.9, 12.5 cores† | 0.73, 0.73, 0.54×, in the broken runs at 30 ms | **doubtful** |
| one switch, M frames a second, on Stenholt's routes | 5 | 15 | 6.8, 6.6, 6.8 | 7.7, 8.9, 8.8 | met |
| streams on one core, against GStreamer | 5× | 20× | not run | 22.7× (1,292 against 57), once, at `033ccfc` | met |
| Stenholt in the sim on 16 threads, against real time | 1× | 5× | 1.56, once | 1.71, 1.57, 2.12 | met |

Every rig run of that commit follows. *Withheld* is the kernel's steal time, summed over the cores. The clubs ran four side by
side, on eight cores each. The commands are `bench/festival --latency-ms N [--show shows/club.toml]` and
`bench/festival --scenario tests/blackbox/short-night.toml --cables sockets`.

| Run | Seed | Verdict | Latency needed, ms: p50 / p99.99 / max | Host stall, ms | Withheld, s | Cores |
|---|---|---|---|---|---|---|
| Stenholt, 30 ms | 3590264396 | **`play`, `rejoin` broken** | 8.65 / 64.5 / 128.0 | 49.0 | 247 | 19.2 |
| | 1329171350 | **`play`, `rejoin` broken** | 7.93 / 58.5 / 91.3 | 49.9 | 176 | 19.0 |
| | 2286483362 | **`play` broken** | 2.95 / 15.9 / 39.4 | 5.0 | 45 | 13.2 |
| club, 15 ms | 2234249089 | held | 1.65 / 5.23 / 6.73 | 2.9 | 4, for all four clubs | 0.82 |
| | 1573585843 | held | 1.64 / 4.78 / 6.08 | 1.5 | 1 | 0.76 |
| | 1176611724 | held | 1.62 / 4.72 / 6.63 | 1.9 | 1 | 0.68 |
| club, 10 ms | 200265930 | held | 1.65 / 4.91 / 8.80 | 3.2 | | 0.81 |
| | 4229057139 | held | 1.64 / 4.89 / 5.86 | 4.8 | | 0.80 |
| | 2066386792 | held | 1.64 / 4.78 / 9.21 | 2.2 | | 0.68 |
| club, 7 ms | 3097193267 | held | 1.65 / 4.97 / 6.71 | 2.4 | | 0.82 |
| | 1461132520 | held | 1.64 / 4.78 / 5.81 | 0.8 | | 0.75 |
| | 949929471 | held | 1.62 / 4.72 / 5.18 | 1.1 | | 0.68 |
| club, 5 ms | 3039568563 | **`play` broken** | 1.65 / 4.85 / 6.20 | 2.6 | | 0.81 |
| | 3285270769 | **`play`, `rejoin` broken** | 1.64 / 4.78 / 6.71 | 1.9 | | 0.76 |
| | 107944828 | **`play` broken** | 1.62 / 4.72 / 5.63 | 2.0 | | 0.66 |
| Stenholt's short night, sockets, 100 ms | 4171736631 | **`play`, `election`, `status`, `rejoin` broken** | 69.2 / 144.7 / 184.0 | 49.7 | 69, with the do-nothing plant | 27.2 |
| | 764154120 | **the same four broken** | 55.6 / 146.8 / 174.6 | 50.6 | 21 | 26.8 |
| | 3719266667 | held | 8.91 / 34.1 / 46.3 | 7.5 | 36 | 20.1 |

- **What stands in the way of 30 ms.** In two runs the host stalled for longer than the latency, and withheld about two cores
  throughout. The third is not explained by that: it needed 39 ms beside a stall of 5, and broke first at a monitor console, at
  63.9 s. That may be ours, and has not been traced. The baseline's rounds lost 9, 116 and 107 s to the host.
- **The club's 7 ms has no margin.** Two of its runs at 10 ms needed about 9.
- **The ratios of cores are weak evidence.** The do-nothing plant only forwards frames of the festival's size between as many
  processes, over sockets. It took 26.2, 25.9 and 24.3 cores and was itself overloaded, delivering 46, 55 and 71% of its
  copies. So it did less than its work, and in two rounds both sides were near the machine's limit.
- **What the gains cost.** The schedule used under 50 ms halves Stenholt's median on a calm host, from 6.3 to 3.0 ms, and takes
  13.2 cores where 100 ms takes 9.8. Memory at 100 ms is about 450 MiB above the baseline's. [The journal](latency.md) has each candidate.
- The switch, by `build/bench/switch_rate shows/stenholt.toml`, leaves sockets out. At fan-outs of 1, 4 and 16 it sent
  4.4 to 6.3, 14.7 to 18.6 and 33 to 37 M frames a second; the baseline sent 3.0 to 3.4, 8.9 to 9.4 and 15 to 16.
- `bench/receivers` takes the better of two tries, and both winning counts failed their first. At the first try, 1,086 and 40 passed.
- The simulator's gain (`bench/simulator 16`) is within the noise.

## Stenholt at 100 ms, since the baseline

Every run of `033ccfcc5ca0` on another such machine, in order. Bad-night was run once and clock-wars twice, where three of each were aimed at.

| Scenario | Seed | Verdict | Latency needed, ms: p50 / p99.99 / max | Host stall, ms | Withheld, s | Cores | MiB | Cold start, s | Reboot, s | Election, s | Settled spread, ns |
|---|---|---|---|---|---|---|---|---|---|---|---|
| changeover | 2843467448 | **`play` broken** | 6.0 / 83.9 / 123.3 | 41.4 | 78 | 11.7 | 6,123 | 2.96 | **6.62** | | |
| clock-wars | 3097610356 | held | 6.1 / 12.6 / 21.0 | 10.9 | 73 | 9.7 | 6,212 | 2.92 | 0.22 | 0.420 | 32 |
| changeover | 2337653416 | held | 5.8 / 13.8 / 23.1 | 9.8 | 5 | 9.5 | 6,098 | 2.87 | 1.16 | | |
| bad-night, `kernel` | 2867221538 | held | 7.1 / 32.0 / 47.7 | 5.3 | 8 | 13.3 | 6,416 | 3.07 | | 0.365 | 88 |
| changeover | 1474081644 | held | 5.9 / 13.0 / 20.2 | 7.9 | 7 | 9.6 | 6,126 | 3.04 | 1.17 | | |
| clock-wars | 549275657 | held | 5.8 / 12.1 / 41.8 | 25.8 | 44 | 9.2 | 6,159 | 2.92 | 0.17 | 0.416 | 34 |
| bad-night | 2120345960 | held | 6.3 / 14.8 / 25.6 | 8.2 | 46 | 9.8 | 6,150 | 3.00 | | 0.405 | 60 |

The broken run had 149 violations, the first at a monitor console at 73.7 s. That has not been traced. Its reboot of 6.62 s was
[the figure's fault](last-words.md#the-reboot-of-662-s): in the sim that seed gave 6.51 s, for an output that had played since 1.25 s. Two runs that held warned of
full cables: 225 frames in the second changeover, and 1,202 in the second clock-wars.

`bench/console`, once on that machine: pages were usable in 0.28 to 0.65 s, and five consoles kept the controller at 0.12
cores (0.05 with none), with no gap and a host stall of 9 ms.

## Club in the rig

The baseline at 100 ms, with six clubs side by side on five cores each of the EPYC machine: `bench/festival --show shows/club.toml ...`.
**All nine runs held**, on 0.7 to 0.9 cores, with a cold start within 2.9 s.

| Scenario | Seeds | Most latency needed, ms | Host stall, ms | Election, s | Settled spread, ns | Reboot, s |
|---|---|---|---|---|---|---|
| clock-wars | 1934577199, 2478938529, 1674403045 | 52, 42, 38 | 38, 35, 27 | 0.44, 0.38, 0.43 | 28, 32, 20 | 0.25 |
| changeover | 587143527, 2171508526, 3777209562 | 46, 38, 56 | 26, 28, 43 | | | 1.22 |
| bad-night, `kernel` | 2359092907, 1081175049, 2411038586 | 47, 39, 37 | 20, 21, 19 | 0.33, 0.42, 0.32 | 53, 61, 69 | |

Earlier runs were at 100 ms on the Xeon machine, which pauses for 86 to 118 ms every two minutes ([journal](rig-stalls.md)).
Bad-night has held and broken. Clock-wars, which lasts through two or three pauses, has broken `play` in every run.
One further run at 200 ms (seed 77), made only to see what else was wrong, broke nothing and needed 77 ms. It does not replace that test.
Bad-night on two cores without privileges broke `play` once while nodes were pinned (108 ms), and held once since (80 ms).

With `kernel` stamps, bad-night has held in all of its eight runs since the trains were mended ([timing.md](../docs/design/timing.md#figures)).

## `make test` on the Xeon machine

At `aad4e39`, with little else running, it took 18 minutes after the build and **failed**. Lint, 733 C++ tests and 236 black-box
tests passed, and 139 of 144 in real time. Four runs missed packets at 100 ms:

| Run | Needed, ms | Host stall, ms |
|---|---|---|
| etcd fail-over, where 13 late packets failed two tests and the closing check | 113 | 40 |
| club on three machines, one killed | 135 | 95 |
| club, every event, over rings | 105 | 36 |
| Stenholt's short night: 3,482 packets | 110 | 14 |

The first three look like the host's stalls. The last may be ours.

## An hour

This is from before the usher and the lane for timing.
`bench/hour --latency-ms 200` at `fc6bf1d`, seed 961765165: the whole of Stenholt, with faults, 17,860 requests and a recall
each minute. It had 20 cores of the Xeon machine, where `plan` asks for 24, and compilers and tests kept the other 12 busy.

| Most in each quarter, MiB | Memory | The controller's | Devices' disks | Store | Show log | Evidence |
|---|---|---|---|---|---|---|
| 1 | 6,996 | 47 | 6.8 | 2.1 | 48 | 106 |
| 2 | 7,003 | 49 | 17.1 | 3.9 | 64 | 208 |
| 3 | 7,024 | 50 | 23.6 | 4.1 | 64 | 306 |
| 4 | 7,043 | 51 | 18.9 | 4.3 | 64 | 403 |

Memory rose by 1% from the first minute, and was level for the last ten. The devices' disks fill and are rewritten, and the show log
reached its cap. The store's log filled at 30 minutes, after which the store still crept up by 0.3 MiB. `check` read the
406 MiB of evidence in 111 s and 184 MiB; it keeps about 3 KiB for each request.

**`play` broke, with 2,723,042 avoidable gaps in 6.5 billion packets**, all reported. Gaps came in 30 of the 60 minutes, most of them in
minutes 1, 12, 48 and 55, and the consoles and recorders had the most when we looked. The host stalled for up to 382 ms, and 231,147 frames
found a ring full. **`election` broke twice**, each time at one device and over a minute after any fault. The other eight promises held.

An earlier hour, narrow and on eight real machines, broke three promises and left 2.3 GiB, before evidence was packed.

## Sound cards and sending, against 0.1.0

These had the older scripts. `bench/sound-cards` then ran both ends on one server, and `bench/sending` had no card and timed its own checking. "Now" is `b69649774443`.

### Sound cards

`bench/sound-cards --seconds 10` ran eight trials at once, on dummy JACK servers at a period of 64 frames.
**Our delay is as short as JackTrip's usual one, but no trial of ours was unbroken**, and none of the newer build met the script's limit of 5%.
An xrun breaks our sound, and seldom JackTrip's. [The journal](short-way-to-the-card.md#on-a-machine-of-its-own) has the other trials.

| Port to port | Delay, ms | Tenths of a second broken, of 100 | The server's xruns |
|---|---|---|---|
| now | 2.66, 2.66, 2.67 | **20, 50, 87** | 10, 55, 349 |
| JackTrip, beside it | 2.67, 1.33, 2.67 | 2, 11, 39 | 9, 63, 409 |
| 0.1.0 | 6.00 each time | 38, 1, 17 | 14, 0, 1 |

| 64 channels | Playing, % of a core | Sending | Broken | Xruns |
|---|---|---|---|---|
| now, at 10 ms | **22.5, 24.5, 25.5** | 39.2, 44.5, 44.2 | 11, 40, 85 | 13, 77, 418 |
| JackTrip beside it, at 6.67 ms on one leg | 24.2, 28.5, 28.8 | 24.9, 27.8, 29.2 | 0, 2, 0 | 5, 80, 421 |
| 0.1.0, at 10 ms | 77.4, 78.7, 81.0 | 95.3, 100.3, 97.0 | 97, 67, 90 | 1,404, 180, 223 |

### Sending

`bench/sending`, at 4 ms on both legs with keys. Commit `a517ff37a857` alternated three times with 0.1.0, and the host withheld under 0.4 s from each round.
The first four trials lasted 4 s and count packets at the cable's end. The rest lasted 8 s, and no sample or picture that was checked was wrong.

| Trial | Target | 0.1.0 | `a517ff3` |
|---|---|---|---|
| `streams:60`, % of a core | | 78, 77, 78 | 36, 37, 42 |
| `streams:160`, streams' worth that one core sent | 160 | 82, 80, 76 | **159, 153, 144** |
| `streams:300`, likewise | | 79, 71, 77 | 168, 174, 140 |
| `gstreamer:120`, likewise, in the same rounds | half of ours | 66, 11, 73 | 69, 67, 66 |
| `heard:160`, thousands of packets not played, of 1,280 | 0 | 1,048, 997, 1,010 | **60, 71, 111** |
| `desk:256`, millions, of 33 | | 28.5, 25.7, 26.0 | 0.7, 2.8, 2.7 |
| `desk:512`, millions, of 66 | 0 | 65, 64, 64 | **59, 57, 51** |
| `video:1920x1080`, thousands, of 1,728 | 0 | 1,385, 1,399, 1,363 | **10, 2, 0** |
| `small`: an idle amplifier with one lane, % of a core | 0.7 | 1.5, 1.6, 1.3 | 0.8, 0.8, 0.7 |
| playing | 2.5 | 5.7, 5.4, 5.7 | **3.8, 3.6, 3.1** |
| its proportional memory, MiB | 15 | 47 each time | 13 each time |

**A core sends twice what it did, but only the targets for memory and against GStreamer were met in every round.** The heavy senders' lanes took 81 to 95% of a core,
and 95% is all that Linux gives a real-time thread. Only first lanes were real-time. [The journal](sending.md) has the roofline.
