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

With `kernel` stamps, bad-night has held in all of its eight runs since the trains were mended ([timing.md](../docs/lab/benchmarks.md#clocks)).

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

## Between 0.1.0 and 0.2.0

These sections stood in the benchmarks' page, with their commits and seeds, until it was cut to the figures of one version.

The first five are from 32-core AMD EPYC virtual machines that ran nothing else, but whose hosts have other tenants.
*Withheld* is how long the host kept runnable cores waiting, summed over the cores. Latencies were declared beforehand, every run
is here or in the journal, and none was repeated. Oscillators, switches and `phy` stamps are stand-ins.

### The installed festival

`bench/festival --installed --latency-ms N` at `4dee23fa00c5` alternated with the rig of `a2dd138d`, by `--keys --latency-ms 30`, on one machine.
**The installed nodes held 30 ms in three runs of three, and 15 ms in two.** The rig held 30 ms in three. Bad-night makes no request, so it does not test `ack` or `keep`.

| Nodes | Seed | Verdict | Latency needed, ms: p50 / p99.99 / max | Host stall, ms | Withheld, s | Cores | GiB |
|---|---|---|---|---|---|---|---|
| installed, 30 ms | 3571115673 | held | 4.26 / 13.6 / 25.7 | 4.5 | 3.5 | 14.4 | 4.0 |
| | 1937406695 | held | 4.26 / 13.9 / 26.2 | 14.5 | 2.0 | 14.1 | 4.0 |
| | 2599259661 | held | 4.26 / 13.9 / 23.5 | 48.8 | 1.6 | 14.5 | 4.0 |
| installed, 15 ms | 167094994 | held | 3.21 / 8.91 / 12.4 | 4.6 | 4.5 | 17.0 | 3.9 |
| | 4251415995 | **`play`, `election`, `status` broken:** 10,346,658 gaps, from 39.4 to 58.9 s | 3.34 / 25.4 / 66.3 | 54.9 | 22.2 | 19.4 | 9.0 |
| | 2509197924 | held | 3.15 / 8.65 / 11.4 | 4.5 | 1.1 | 15.9 | 4.0 |
| the rig, 30 ms | 1239624382 | held | 5.70 / 13.9 / 16.1 | 12.0 | 2.4 | 11.5 | 7.7 |
| | 2814833119 | held | 5.37 / 13.0 / 18.9 | 17.9 | 1.1 | 10.5 | 7.7 |
| | 2315703293 | held | 5.70 / 13.5 / 15.6 | 12.4 | 2.0 | 11.2 | 7.7 |

The runs that held had no avoidable gap. The one that broke reported each gap, and its cause is not traced.
[The journal](installed-festival.md) has the switches' warnings and the earlier runs.

### Installed devices, against 0.1.0

Commit `b69649774443` ("now") alternated three times with 0.1.0 on one machine, both under the newer scripts, by `CORVANE=PATH bench/NAME`.
Figures are in the order of the rounds. The host withheld 4, 1 and 2 s from 0.1.0's rounds, and 8, 8 and 119 s from the others, of about two minutes each.
`control`, `edits` and `lanes` ran side by side, on 8, 16 and 8 cores of their own. `receivers` ran alone.

#### Control and the media turn

`bench/control` times the longest turn of a desk with 1,024 mono routes, in processor time, during each request.
It had 256 scenes and 21 tries. 0.1.0, which saves scenes slowly, had 64 and 9. [The journal](media-engine.md#on-a-machine-of-its-own) has each try.

| Longest turn, ms: least / median / worst try | 0.1.0 | Now |
|---|---|---|
| nothing | 1.2 / 1.9 / 9.9 | 0.83 / 0.97 / 8.15 |
| a recall | 43.1 / 59.4 / 95.8 | 0.85 / 1.01 / 1.51 |
| an edit | 42.6 / 48.1 / 78.9 | 0.81 / 1.00 / 2.13 |
| an apply | 57.6 / 83.7 / 217.5 | 0.82 / 0.97 / 9.34 |
| a change of keys | 3.0 / 5.4 / 8.8 | 0.78 / 0.98 / 1.73 |
| a flood | 1.4 / 1.8 / 2.8 | 0.78 / 1.06 / 2.05 |

**At the median no request adds 0.1 ms, which is the aim. That is not shown for every turn.** The worst tries of an apply were not traced,
and one try with no request was nearly as long.

#### Edits

| `bench/edits`: four racks of 64 outputs | 0.1.0 | Now |
|---|---|---|
| median edit with no scenes, ms | 11.0, 11.9, 12.7 | 8.1, 7.9, 8.3 |
| its p99 | 14.8, 16.9, 19.3 | 12.7, 11.8, 13.0 |
| median edit with 256 scenes, ms | 71.5, 71.3, 75.2 | **9.1, 8.4, 9.7** |
| its p99 | 81.3, 77.6, 85.3 | 12.5, 13.7, 13.3 |
| edits a second by 16 clients, with no scenes | 1,037, 891, 951 | 1,115, 1,161, 1,099 |
| the same with 256 | 93, 89, 82 | **1,041, 1,140, 968** |
| saving those scenes, s | 18.5, 19.5, 19.3 | 3.0, 2.7, 2.7 |

`bench/throughput` has 50 clients edit the installed Stenholt, first at 200 a second and then flat out. It checks every answer, and counts gaps.
**It misses its goal** of 1,500 a second with no gap at 15 ms, and a p99 of 100 ms when paced. [The journal](edit-rate.md#the-result) says where the time goes.

| One run each, on a quiet 32-core host | p99 when paced, ms | Flat out, a second | Packets of gaps |
|---|---|---|---|
| `--show bench/patch-bay.toml`, 79 nodes at 15 ms | 29 | 1,247 | 0 |
| Stenholt at 30 ms | 836 | 569 | 145,592 |
| Stenholt at 15 ms | a request got no answer | | |

#### Lanes

`bench/lanes --seconds 20` plays a stream at 4 ms, and takes one of four cores away for 25 ms, ten times a second.

| Each device has | Packets not played, of 20,000 |
|---|---|
| one lane on one core | 2,224, 2,225, 2,229 |
| one lane on two cores | 22, 5, 0 |
| two lanes | **0, 0, 0** |

#### Pictures and playback

These have no twin in 0.1.0. Each is one run at a latency of 100 ms, on a machine that had other work.

- `bench/pictures` sends 1080p50 between two GStreamer pipelines, through a cut leg. In one minute all 3,000 pictures were equal, on 0.9 of a core at each end.
  **In ten minutes, beside a full build and its tests, 44 of 29,997 were damaged.**
- `bench/playback` seeks in an hour of 64 channels, in a sparse file that was in the page cache. Five seeks began after 0.72 to 0.74 s, bit-exact, and the sender took 88 MiB.

#### A thousand streams

**Neither build played 1,000 streams on one core**, in six tries each of `bench/receivers --only corvane:1000`. Both used the whole core, and the feeders kept up.
0.1.0 skipped 12 to 79 million samples. The newer build fell behind four times, and skipped 26,688 and 11,904 in the other two. No sample was wrong.
No lower count was tried. The higher counts in the next section are from an earlier commit on another machine.

### One device, against its peers

`bench/device EARLIER` ran three times at `ada06162` with the next change to `native/card_bridge`, on a quiet 32-core AMD EPYC virtual machine. *Earlier* is `a2dd138d`. **No real card was used.**
Each end has a dummy JACK server at a period of 64 frames, and the cables are veths. We use both legs and keys, and the peers one leg.
Three benchmarks ran at once and most cores were kept spinning, so compare within a row only. Figures are in the order of the runs, and **bold** misses the target.
[The journal](wakes-and-bursts.md) has the profiles and the limits.

#### Sound cards

| `bench/sound-cards`, 10 s each | Ours | JackTrip | Target |
|---|---|---|---|
| No stalls: tenths of a second broken | 4, 6, 29 | 1, 4, 10 | |
| The sending card stopped for 5 ms in each second: the same | **15, 30, 25** | 10, 20, 19 | 1.25× |
| bad sound for each stall, ms | 9.3, **20, 17** | 6.8, 10, 8.2 | 10 |
| The playing card stopped: tenths broken | 14, **31, 35** | 13, 15, 21 | 1.25× |
| bad sound for each stall, ms | 5.4, **14, 11** | 1.9, 5.1, 3.7 | 10 |
| Widest spread of the delay in those, p5 to p95, ms | 0.07, 0.14, 0.07 | 2.05, 1.59, 2.00 | 0.15 |
| On word clock, from port to port, ms | 1.74, 1.75, 1.74 | 1.26, 1.69, 1.47 | 1.75 |
| its tenths broken, with 10, 0 and 9 xruns | 6, 4, 6 | 5, 0, 0 | |
| Stereo in 125 µs packets, both ends, % of a core | 21.6, 28.1, 28.6 | 18.5, 23.3, 25.5 | 2× |
| the same with `--cut` | 24.3, 35.0, 32.3 | 16.4, 22.5, 21.9 | |
| 64 channels | 21.9, 30.9, 26.0 | 36.5, 45.7, 40.6 | 0.7× |
| the same with `--cut` | 25.8, 33.0, 26.4 | 36.3, 42.2, 35.4 | |

The runs with stalls had 33, 73 and 93 xruns, of which we caused about 20 each. The bad sound of the others is counted against the stalls too.
With `--cut` the kernel cuts each period's burst into packets, as it must for a network card with no UDP segmentation. PipeWire's RTP modules took 13 to 16% for stereo.

#### Sending

| `bench/sending` | Ours | Beside | Target |
|---|---|---|---|
| `desk:512` at 6 ms, for a minute: % of a core at the dearer desk | **113, 118, 122** | earlier, for 5 s: 258, 288, 280 | 100 |
| sound lost, % | 0.3, 0.8, 1.0 | 78, 88, 92 | |
| gaps with no xrun before them, of 490 million packets of routes | **11, 2**, 0 | | 0 |
| the servers' xruns | 66, 181, 266 | | |
| `streams:500`: stereo streams' worth that one core sent | 162, 162, 170 | GStreamer 61, 56, 62; earlier 130, 138, 134 | 2.5× |
| `video:1920x1080`: % of a core at the camera | **102, 104, 106** | a bare sender 71, 93, 83; earlier 94, 104, 103 | 45 |
| at the wall | **58, 75, 61** | earlier 88, 113, 103 | 45 |
| `hop:1000`, for 30 s: packets lost, of 240,000 | 8, 36, 459 | a bare pair 196, 130, 2,499 | no more |
| `hop:500` | 1, 301, 89 | 200, 735, 189 | |

The bare sender only sleeps and sends the bursts that ST 2110-21 allows, so no camera can reach the target on that host. Ours also draws the test picture, and lost no packet.

### The latest runs

These are of the rig.

On a busy host, **Stenholt broke 10 ms** both with `--schedule chain` and without. [The journal](wake-chain.md) has those runs.

Commit `d522a998cc81`, in three rounds on one machine, whose host grew busy in the second. **The club held 10 ms in three runs of three.
Stenholt held 20 ms in two of three**, and in one of three with `--vigil`. The runs were `bench/festival --latency-ms 20 [--vigil]`,
`bench/festival --latency-ms 10 --show shows/club.toml [--vigil]` and `bench/festival --scenario scenarios/NAME.toml`.

| Run | Seed | Verdict | Latency needed, ms: p50 / p99.99 / max | Host stall, ms | Withheld, s | Cores |
|---|---|---|---|---|---|---|
| Stenholt, 20 ms | 3307489878 | held | 3.08 / 8.00 / 19.4 | 5.6 | 30 | 9.5 |
| | 2762294986 | held | 3.01 / 7.14 / 11.2 | 4.5 | 7 | 9.0 |
| | 695387320 | **`play`, `rejoin` broken** | 4.78 / 21.2 / 43.1 | 25.7 | 979 | 11.1 |
| the same, `--vigil` | 4130924494 | held | 3.01 / 7.27 / 11.1 | 11.6 | 7 | 9.0 |
| | 3944123055 | **`play`, `rejoin` broken** | 3.90 / 18.9 / 45.8 | 27.5 | 522 | 11.2 |
| | 881847641 | **`play` broken** | 3.87 / 13.8 / 33.8 | 16.3 | 548 | 11.0 |
| club, 10 ms | 3416227673 | held | 1.62 / 5.49 / 6.6 | 3.9 | 2 | 0.63 |
| | 573785140 | held | 1.62 / 4.59 / 4.7 | 0.9 | 0 | 0.60 |
| | 2132453694 | held | 1.64 / 4.85 / 6.7 | 2.4 | 7 | 0.70 |
| the same, `--vigil` | 448459214 | held | 1.62 / 4.85 / 6.6 | 2.4 | 2 | 0.64 |
| | 2522898058 | held | 1.62 / 4.65 / 6.6 | 1.6 | 0 | 0.60 |
| | 3962039715 | held | 1.64 / 4.85 / 6.7 | 7.7 | 7 | 0.72 |
| Stenholt, 100 ms: bad-night | 3454583284 | held | 6.29 / 12.5 / 15.4 | 13.3 | 7 | 7.1 |
| changeover | 2762054610 | held | 5.96 / 17.3 / 33.3 | 9.6 | 105 | 8.3 |
| clock-wars | 1896854826 | held | 5.90 / 12.3 / 20.4 | 19.0 | 261 | 8.0 |

- **The three that broke are the three in which the host withheld most**: nine, five and five cores on average. In the table's order they had
  2,171, 2,040 and 520 violations of `play`, and 224, 5 and none of `rejoin`. They were not traced. The last one's worst stall was shorter than the latency, though a vigil can make that read low.
- **`--vigil` showed no gain.** It did not carry Stenholt through a busy host, and on a calm one it cost nothing that we can see. These runs are too few,
  and their hosts too unlike, to say whether it does harm. Nor do they say whether a vigil was ever kept.
- Stenholt's runs with and without it alternated. The two clubs of a round ran side by side, on 16 cores each, so *withheld* is for both.
- All six runs of Stenholt at 20 ms warned that 4 to 426 frames had found a ring full. None of the others warned.
- At 100 ms, cold starts took 2.8 s, reboots 1.18 and 0.25 s, and elections 0.36 and 0.44 s. Settled spreads were 68 and 37 ns, and memory at most 6,846 MiB.

`bench/receivers` ran alone, once in each round. On one core we played 1,292, 1,086 and 1,185 streams, and GStreamer 57, 52 and 44:
**22.7, 20.9 and 26.9 times**. Each count passed in one of two tries. In the second round the feeders could not keep up at 1,185.

### Latency and cores, against the baseline

Commit `f39a815faa30`, alternating three times with the baseline on one machine. Figures are in the order of the rounds.

| | Must | Aim | Baseline | `f39a815` |
|---|---|---|---|---|
| Stenholt, bad-night: lowest latency that holds three of three | 30 ms | 4 | 30 ms held two of three (stalls 19, 7, 7) | **20 ms** (stalls 9, 14, 11), but [two of three since](#the-latest-runs); nothing lower was tried |
| the same runs: p99.99 | 15 ms | 3.5 | 29.1, 8.8, 6.6 | **8.0, 9.2, 8.9** |
| the same runs: max less host stall | 12 ms | 3.5 | 39.5, 8.3, 10.1 | **2.3, 2.6, 1.9**, but see below |
| club, likewise | 15 ms | 4 | 15 ms held two of three (stalls 3.6, 2.5, 2.1) | **10 ms** (stalls 2.5, 15.2, 3.2); 7 ms held two of three |
| cores over sockets, against the do-nothing plant | 1.25× | 0.8× | 1.22, 0.83, 1.00× | **0.73, 0.55, 0.61×** |
| cores over rings, at 30 ms, against the same | 0.75× | 0.4× | 0.78, 0.61, 0.64× | **0.52, 0.41, 0.42×** |
| one switch, M frames a second, on Stenholt's routes | 5 | 15 | 6.6, 6.8, 6.8 | **9.2, 9.7, 9.5** |
| streams on one core, against GStreamer | 5× | 20× | not run | **20.8, 22.8×**; the third run crashed |
| Stenholt in the sim on 16 threads, against real time | 1× | 5× | 1.38, 1.83, 1.71 | **2.79, 2.66, 2.74** |

The rig's runs were `bench/festival --latency-ms N [--show shows/club.toml]`, and for sockets
`bench/festival --scenario tests/blackbox/short-night.toml --cables sockets`.

[The journal](runs-before-0.1.md#against-the-baseline) has each run.

- **"Max less host stall" flatters us.** The worst stall need not have met the worst packet, and in several runs it is longer than any
  packet's wait. Stenholt's calmest run is the fair figure: 12.9 ms beside a stall of 3.5, so 9.4.
- **What stands in the way of 4 ms.** Stenholt's median is 3.1 ms, so with 2 ms of skew an ordinary packet needs about 5. The club's p99.99 was
  4.7 in all nine runs. Above that come the host's stalls, of 3 to 19 ms in each of Stenholt's runs ([journal](latency.md#what-stands-between-us-and-4-ms)).
- **On a calm host the baseline's tail is as short as ours.** The gains are in cores, and on a host that is not calm.
- **What they cost.** About 1.2 GiB more than the baseline at 100 ms, and a median that is 0.2 ms longer over rings and 1.5 longer over sockets.
- The do-nothing plant only forwards frames of the festival's size between as many processes, over sockets. It took 18.1, 22.1 and
  20.3 cores, and delivered 99.9, 91.3 and 99.2% of its copies, some of them over 200 ms late.
- Five of Stenholt's six runs over rings warned that 24 to 314 frames had found a ring full. No gap came of it.
- The switch, by `build/bench/switch_rate shows/stenholt.toml`, leaves sockets out. At fan-outs of 1, 4 and 16 it sent about 7, 20 and
  38 M frames a second, and the baseline 3, 9 and 16. Stenholt's mean fan-out is 1.5.
- The simulator's row is `bench/simulator 16`.

`bench/routes` ran once in each round, and held every promise. Of 1,000 edits, the p99 was 44.8, 41.8 and 45.8 ms, and the slowest
52.8, 63.9 and 64.9. Thirty scenes of 400 edits took 236 to 256 ms. On a busy Xeon that p99 was 58 to 86 ms, where 50 is the aim.

### Long runs, and busy hosts

[The journal](runs-before-0.1.md#stenholt-at-100-ms) has every run behind this table.

| Run | Commit and machine | Result |
|---|---|---|
| Stenholt at 100 ms: `bench/festival --scenario scenarios/NAME.toml [--timestamps kernel]` | `3085183`, a calm EPYC host | Ten of ten held. The slowest packet needed 22 ms, or 61 with `kernel` stamps. |
| the same | `650dac4`, a busy one | **Two of ten broke `play`**, while the host withheld ten or eleven cores. So did a flood with `kernel` stamps on a busy Xeon, which was not traced. |
| `bench/hour`: Stenholt at 100 ms, with faults and 17,860 requests | `3085183`, 26 cores of a shared Xeon | **`play` broke, with 1,149,372 avoidable gaps in 6.5 billion packets**, all reported. Of 27 bursts, 23 fell in the host's [periodic stalls](rig-stalls.md#the-pause-is-a-spell-of-dear-timers), and four are not explained. The other nine promises held, and memory rose by 1.3%. |
| `corvane rehearse shows/club.toml scenarios/three-nights.toml --sim --latency-ms 3.5` | `3085183`, one core of an idle EPYC | 72 hours in 16 min 55 s. All ten promises held. |
| `corvane rehearse shows/stenholt.toml scenarios/bad-night.toml --sim --latency-ms 3.5 --threads 4` | seed 1492316838, a busy machine | 105 s in 177. It needed 3.11 ms, and no promise broke. |
| `make test`, from a clean clone | `7a74a93`, 32 idle cores | Passed in 7 min 21 s. |
| `make realtime` | `f1a9980`, a virtual machine of 8 cores | **179 passed and 2 failed**: one beside a host stall of 56 ms, and one on a change of latency, which that commit did not make on one sample. |

## Size, before 0.1.0

### In the sim

In [headliner](../scenarios/headliner.toml) the crew saves a scene for every receiver and makes 120 edits, the
grandmaster dies amid them, and the scene is recalled. Full channels and pictures, `phy` stamps, 4 ms, seed 7772, one run
of each, on a 10 s version with 80 edits and a scene a fifth the size. **Computing takes no time in the sim**, so these show the design and say nothing of machines.

| devices | 600 | 1800 | 6000 |
|---|---|---|---|
| promises broken | 0 | 0 | 0 |
| avoidable gaps | 0 | 0 | 0 |
| million deliveries a second | 3.5 | 10.3 | 33.6 |
| cold start, s | 2.75 | 2.88 | 3.07 |
| election, s | 0.38 | 0.38 | 0.37 |
| clock spread, ns | 45 | 54 | 67 |
| latency needed, worst, ms | 1.21 | 1.41 | 1.43 |
| acknowledgement, p50 / p99 / worst, ms | 16 / 335 / 335 | 16 / 549 / 549 | 17 / 1600 / 1600 |
| frames a second out of hub-red | 4589 | 76536 | 340882 |
| frames a second out of site-01-core-red | 456053 | 476932 | 495864 |
| frames a second into the controller | 7339 | 22009 | 73947 |
| unwanted frames at one amplifier | 0 | 0 | 0 |
| the sim's KiB for a device | 289 | 302 | 470 |
| evidence, KiB for a device | 8.8 | 8.6 | 9.0 |

The slowest request is always the scene, which waits for its sample. The crew draws new sources from any site, which is
what loads the hub: nearly all of its frames come in the last 2.5 s, at about a million a second. For each device, the
controller's traffic grows by 1% and the evidence by 2%. The scene's wait and the
sim's own memory grow much more. The largest run took 8 minutes on four cores.

### Installed nodes on one machine

All of Stenholt [plays on our own switches](../docs/lab/benchmarks.md#the-installed-festival), on 32 cores. Linux bridges cannot carry it.
[stenholt-light](../shows/stenholt-light.toml) has all 600 devices, and one stream for each receiver. With `--native`, all play within 6 s, in 13 GiB.
**On bridges it does not hold its promises at 100 ms.** A quiet night lost packets as it started, and a changeover on a shared machine lost half of them. [The journal](native-at-size.md) has each run.
The host needs [more neighbours](../docs/manual/install.md#the-controller) than Linux keeps by default. On [trunks](../docs/lab/scale.md#deployed-on-trunks), 600 installed devices have run on twelve machines, and 6,000 have not been tried.

### The rig on real machines

[The 10 s version, stretched to 40 s](../bench/machines/headliner.toml), on [machines](../docs/lab/machines.md) of 8 cores joined by
tunnels. **Narrow: one channel and pictures 16 wide, at full packet rates.** `phy` stamps in rig time, an MTU of 60,000,
and, declared beforehand, 2 s of latency and 750 ms of [grace](../docs/reference/shows.md). On each machine:

```
corvane rehearse shows/ten-sites.toml bench/machines/headliner.toml --sites 10 --narrow --latency-ms 2000 --grace-ms 750 --machines FILE --machine NAME --out DIR
```

**With these settings 6,000 devices have had one election and no avoidable gap in three runs of four, and held every promise in two.**
Both failures were at one machine whose host took 50 to 75% of its time. The table is every run of one build, `616b03a`, on the same 80
machines. The smaller plants ran side by side on them. A gateway's socket has been [enlarged](crowded-hosts.md#what-is-left) since, which
has run only at 600. [The journal](machines.md) has all the earlier runs.

| devices | 600, four runs | 1800, two runs | 6000, run 57 | 6000, run 56 |
|---|---|---|---|---|
| machines | 8 | 24 | 80 | 80 |
| promises broken | none | none | none | **play, election, status** |
| avoidable gaps | 0 | 0 | 0 | **176,255** |
| million deliveries a second | 3.8 to 3.9 | 11.3, 11.5 | 38.6 | 37.4 |
| cores, without the hosts' tunnels | 9.2 to 10.5 | 28.7, 29.2 | 112.9 | 127.4 |
| cores for each million deliveries a second | 2.38 to 2.79 | 2.53, 2.55 | 2.93 | 3.40 |
| MiB for a device | 20.7 | 22.2 | 23.7 | 23.7 |
| MB/s between machines | 499 | 1526 | 5258 | 5244 |
| election, s | 1.06 to 1.19 | 1.19, 1.10 | 1.28 | **17.3** |
| clock spread, ns | 47 to 56 | 63, 68 | 71 | 69 |
| latency needed, p50 / 99.99% / worst, ms | 9.4 / 121 / 141 | 9.6 / 110 / 127 | 9.8 / 95 / 155 | 10.4 / over / over |
| acknowledgement, p50 / p99 / worst, ms | 76 / 185 / 548 | 75 / 320 / 763 | 114 / 832 / 2638 | 108 / 729 / 879, and **one of 102 not** |

The last two rows give the worst of each column's runs. Run 56's `election` is that of clocks that lost the new leader
15 s after the kill, beside the starved machine.

From the mean at 600 to run 57, cores for each device grow by 15% and memory by 14%. **To run 56 cores grow by 30%**, and by 31% and
22% in the two runs of the build before, so the mean of the four, 24%, is only just within a quarter. Machines differ by up to a factor
of two in speed, so these are rough.

At 60,000 the fleet would break first on the chance that some host starves a gateway, which is one thread, for longer than the latency or the
grace. At 80 machines that is already about even in 40 s. Next is its limit of 250 machines, since each sends notes to every other.

### What grows, and where it ends

Nothing in the design caps the plant at 6,000. The last column is worked out from the others, and has not been run.

| What | At 6,000 | Ends at about |
|---|---|---|
| Votes and pledges: a bit for each, in one datagram | a few bytes; up to 750 during a takeover | 6,000 voters. Over about 5,700 devices, none pledges, so a cold start takes 2.8 s. |
| The controller | on real machines 28% of a core when calm, and 81% in the busiest second of a cold start or a scene | 20,000 devices when calm. From about 7,500, a cold start or a scene for everyone takes longer. |
| A scene for every receiver: 200 ms, and 0.2 ms for each | acknowledged in 1.6 s | It is 12 s at 60,000. A scene holds 50,000 routes. |
| Joins: until a stream flows, every switch is asked for it | 4,690 at a cold start | 16,384 streams, which is all that a port remembers |
| The hub: only what crosses between sites | 47 Mb/s of media on its fullest link, as the show is written; 3% of a core for timing and control | Not by size. With 5% of the routes drawn from any site, it is already twice as busy as a site's core. |
| A process of the rig | 4 ms to read the show, and 0.04 MiB kept (`build/bench/node_memory`) | 58 MiB in each at 60,000, while it starts |
| `check` | 15 s of a core and 192 MiB for 10 s of little media (0.3 s at 600) | A cold start's share grows as the square: 25 minutes at 60,000. |
| Addresses | | 65,000 nodes, and 60,000 devices need 66,000 |

So 60,000 devices would need a controller for each few sites, joins that know where the sender is, and wider addresses.
[journal/scale.md](scale.md) has the measurements.

### Faults on real machines

Narrow Stenholt plays [135 s of edits](../bench/machines/outside.toml) on 8 machines of 8 cores, at 200 ms:

```
corvane rehearse shows/stenholt.toml bench/machines/outside.toml --narrow --latency-ms 200 --machines FILE --machine NAME --disks DIR --out DIR
```

Counted from those commands, a machine of red switches loses its power at 24 s, the grandmaster's at 44 s and the controller's
at 64 s, each for 4 s. One is paused for 3 s at 84 s, two are parted from the rest for 6 s at 99 s, and one sends 2 ms late for
6 s at 114 s. **The last three runs held every promise**, with elections of at most 0.43 s, and 162 acknowledged changes that met
a restart in each. So did bad-night beside them, which needed 131 ms. Of three runs just before the
[last fix to the gateway](crowded-hosts.md#3-the-gateway-took-one-gulp-in-a-turn), one broke `play`. No machine was as starved in the last three as in that one, so
they do not prove the fix, and 200 ms leaves little slack on such hosts.

[journal/machines.md](machines.md) has every run on real machines, and [scale.md](../docs/lab/scale.md) the large ones.

## Clocks, before 0.2.0

All rest on modelled oscillators. In the sim, with `phy` stamps of ±20 ns and wander of 1 ppb/√s, the worst of four
fresh seeds (`bench/clock-figures 4`):

| | Club | Towers |
|---|---|---|
| Settled spread | 24 ns | 37 ns |
| With every uplink at 1G and flooded one way | 23 ns | 35 ns |
| From cold to all locked and playing | 1.04 s | 1.07 s |
| Spread after 2 s without any source | 41 ns | 80 ns |
| Clock-wars: promises broken, and avoidable gaps | none | none |
| Its slowest election | 0.42 s | 0.43 s |
| Its worst spread among the locked | 185 ns | 121 ns |

Four seeds are few: in other sets of four, the cold start of towers was up to 1.18 s and its spread among the locked 169 ns.

The share of ten minutes for which devices were locked, cold start included, with bad stamps on every node. It is the worst of four seeds of the club and
two of Stenholt, with the streams and routes left out. No bound was exceeded.

| Event | Club | Stenholt |
|---|---|---|
| `{ at = "0s", do = "bad-stamps", node = "*", by = "100ns" }`, five times the declared noise | 99.43% | 99.36% |
| `{ at = "0s", do = "bad-stamps", node = "*", by = "20us", share = 0.001 }` | 99.83% | 99.85% |

**`kernel` stamps, in the rig** (`corvane rehearse shows/club.toml scenarios/bad-night.toml --timestamps kernel`, four
cores of a busy Xeon). Eight runs, two of them with another delay filter, broke no promise. Clocks were
49 to 102 ns apart when settled and 347 ns at worst, and none of 18,530 bounds fell short.

## Trunks, before 0.2.0

The jitter is that of [rented machines](trunks.md): 0.5 ms at the median and 4 ms at p99. Every path loses 2% each way.

| In the simulation of `tests/trunk/clocks_test.cpp`: four machines within ±50 ppm, stalls of 22 ms, eight seeds | Outputs apart, from 10 s on | Widest bound | Takeover |
|---|---|---|---|
| That jitter, on a path of 0.15 ms | 36 µs | 0.36 ms | 0.4 s |
| An even jitter of 0 to 5 ms, with no stalls | 68 µs | 0.79 ms | 0.4 s |
| That jitter, on a path of 40 ms | 34 µs | none until the clock is set | 1.1 s |

`tests/blackbox/test_trunks.py` runs three deployed machines as namespaces, each with a crystal of its own, at 100 ms. `make test` runs it on a fake clock, which rounds delays and so flatters the clocks. `make realtime` runs it on the real one.

| Three machines | On the fake clock | On the real clock, once, on a busy host |
|---|---|---|
| The one with red's hub and the leading grandmaster is killed | No sample is missing but its own, and the backup leads within 2 s | The same |
| Outputs apart from 10 s to 18 s, by true time | 0.4 µs, and no false bound | 46 µs, and no false bound. Bounds were up to 0.62 ms |
| One is behind NAT, with a round trip of 80 ms, at 300 ms | No sample is missing in ten minutes (`make soak`); nor, at 200 ms, in one | None in 6 s |
| Its address then changes | Sound is whole within 3 s | The same |

`bench/trunk-cost` gives a frame's cost at both ends together, at 100 frames a millisecond and an MTU of 1,500. These are medians of three runs, at real-time priority on a busy Xeon, with libsodium 1.0.18.
A trunk's figure includes its encryption, and leaves out the switches and memory ports.

| µs for a frame of | VXLAN and bridges | A trunk, with GSO and GRO in software | With runs passed whole |
|---|---|---|---|
| 200 bytes | 7.3 | 1.2 | 1.1 |
| 1,200 bytes | 7.1 | 4.0 | 3.5 |

Narrow Stenholt, deployed, with five edits a second and every sample checked. No sample was wrong, and every gap was reported. [The journal](real-machines.md) has every run, and where the time went.

| Where | Latency | Owed packets played | Clocks' bounds, median |
|---|---|---|---|
| 6 namespaces on a quiet 32-core host, with raised priorities, for two minutes | 100 ms | all | 0.03 ms |
| 12 borrowed virtual machines, for ten minutes, with power cuts, a pause, a partition and a replaced machine | 100 ms | **99.12%** | 1.8 ms |
| The same for four minutes, with 750 ms of `grace` | 400 ms | 99.9999% | 1.5 ms |

Each ran once, under `bench/machines/serve --crowded`. The borrowed machines had an MTU of 60,000, and their hosts took up to 6 of their 8 cores at times.

| Planned by `deploy`, on machines of 8 cores and 800 Mb/s, at an MTU of 1,500 | The busiest machine, one way |
|---|---|
| Stenholt, narrow, on 12; on 24 | 188 Mb/s; 180 |
| Ten sites, narrow, on 80; on 100 | 391; 623 |

## Feeds, before 0.2.0

| Clocks 40 ppm apart, with a cut of each leg | Clicks | Range of the delay | Two arrays apart | A sine up to 1 kHz, over noise and distortion |
|---|---|---|---|---|
| Two shows of installed nodes, eight channels each way, for 9 s on the fake clock (`tests/blackbox/test_feeds.py`) | none | 0.4 ms | 0.002 samples | 111 dB or more |
| A simulated hour | none | not measured | 0.001 samples | not measured |
| An hour of installed nodes on the real clock | **Not shown yet.** Its one run, on a host with up to ten times too much work, [failed](feeds-from-another-clock.md#the-test-on-installed-nodes). | | | |

Noise and distortion are all that is left of each 100 ms once the best sine is taken out. While a sender's clock slews by 500 ppm, as a show's may, there is no click, but the delay moves by up to 2.5 ms.
A sender that jitters by milliseconds shows its clock only roughly, and the delay then wanders by about a fifth of that jitter.

## Services and the console, before 0.2.0

`systemd-analyze security` rates them 2.4 (device), 2.7 (grandmaster) and 2.2 (controller), where 10 is unprotected. Change a unit with `systemctl edit`.
They were tried by hand from 0.1.0's package, under systemd 252 in namespaces, with JACK's dummy card: all three were ready in 0.6 s, the rack played 2.2 s after the command, and the
watchdog restarted a frozen device. That machine let no service raise its limits, so the locked memory and the sound card's priority were not seen to work.

On a machine to itself, a page was usable in 0.3 to 0.7 s, and five consoles kept the controller at 0.12 cores and cost no gap
([one run](earlier-benchmarks.md#stenholt-at-100-ms-since-the-baseline)). On a shared host the plant had gaps without them, and many more with them.
`WALL_CLOCK=1 bench/console --patches 20` times another client's patch until it is drawn. On an overloaded host the median was 143 ms in the matrix
and 191 ms beside a desk's meters, and the worst 404 ms ([one run](what-if.md#how-soon-a-patch-shows)).

## The seeds of 0.2.0's simulated figures

At `b3dfae41`, `bench/clock-figures 4` drew 587551615, 1164200210, 2108144556 and 4212679808. Stenholt's bad night in the simulator drew 2929867477, 4259392823 and 2012219337.

## The installed festival, against the baseline

The baseline, `879af702d356`, alternated with the installed nodes on one 32-core AMD EPYC virtual machine, whose host was busy. The baseline has only the rig, and no keys.
The installed build was `87c2601c` with no cores set aside for writers, which is the core plan of `5b6c2b5a`. The later change to a lane's rests, `280639b2`, was not timed.

Each of three rounds ran the baseline's `bench/festival --latency-ms 30`, and then `bench/festival --installed --latency-ms N` at 30 and at 15 ms. The latencies were declared beforehand, the seeds were fresh, and no run was repeated.
After each side's build, 16 processes wrote 2 GiB each, so that the host would back that memory, and that side played three starts of 5 s.

**At 30 ms each side held one run of three, so these runs show no gain in latency.** The installed nodes took a quarter less memory and slightly more cores, with keys.
[The next section](#the-installed-festival-and-its-edits-in-the-manual-of-9bf917a0) has their figures. Their seeds were 4255126297, 3034358167 and 1835053213 at 30 ms, and 1630486575, 2308403824 and 1037785934 at 15 ms.

| The baseline's seed | Verdict at 30 ms | Latency needed, ms: p50 / p99.99 / max | Host stall, ms | Withheld, s | Cores | GiB |
|---|---|---|---|---|---|---|
| 2981466155 | **`play` broken** 463 times, from 11.8 s | 2.72 / 22.5 / 49.2 | 11.6 | 94.7 | 14.7 | 5.2 |
| 4140579022 | **`play` broken** 876 times, from 68.0 s | 2.92 / 25.2 / 45.0 | 5.0 | 79.9 | 14.4 | 5.1 |
| 432199939 | held | 2.62 / 6.75 / 13.5 | 6.3 | 29.3 | 13.8 | 5.2 |

- **The host does not explain every miss.** It withheld less from each installed run at 30 ms than from the baseline's run before it. The third broke with 11 s withheld, where the baseline held with 29.
- **Five of the six installed runs had a stall of 51 to 53 ms,** and no run of the baseline did. The second at 30 ms had 86 bursts of gaps, of which the first six were 0.8 s apart.
  That fits the kernel's 50 ms for a starved ordinary thread, which [cores for writers](../experiments/cores-for-writers/) were meant to prevent. No run was profiled, so this is a guess.
- **Overload can still last.** At 15 ms, with 282 s withheld, gaps filled most of the time from 15 to 40 s, and memory rose to 9.8 GiB.
- `4dee23fa00c5` [held 30 ms in three runs of three, and 15 ms in two](#the-installed-festival), on a host that withheld 1 to 22 s. The two builds were not alternated, so a regression is neither shown nor ruled out.
- Elections took 0.22 to 0.25 s, against the baseline's 0.38 to 0.40. Cold starts took 2.5 to 5.1 s, against 2.8 to 2.9.
- Nothing was timed at 10 ms, and the rig of `a2dd138d` was not run.

The starts of 5 s follow. The first row had a machine of its own, and its result took the cores for writers out before any night was played.

| Build | Latency | Held | p99.99, ms | What broke |
|---|---|---|---|---|
| `0bb878bc`, with two cores set aside for writers | 15 ms | none of three | 30.6, 14.3, 15.1 | Routes began late in all three. Stalls were 54 to 56 ms. |
| The installed build above | 15 ms | two of three | 8.78, 9.83, 23.6 | `play`, 2,545 times. Stalls were 38, 53 and 50 ms. |
| The baseline | 30 ms | three of three | 7.21, 7.14, 7.01 | |

## The installed festival and its edits, in the manual of `9bf917a0`

`bench/festival --installed --latency-ms N` plays `shows/stenholt.toml` through `scenarios/bad-night.toml` on the installed nodes, with keys, and checks every promise.
That is 600 devices, 1,740 routes and 428,000 audio packets a second on each network. The scenario makes no request, so it does not test `ack` or `keep`.

**The installed nodes held 30 ms in one run of three, and 15 ms in one of three.** The host was busy, and the two latencies alternated.
A new virtual machine's memory is slow at its first use, so 32 GiB were written beforehand. Three starts of 5 s also came first.

| Latency | Verdict | Avoidable gaps | Latency needed, ms: p50 / p99.99 / max | Host stall, ms | Withheld, s | Cores | GiB |
|---|---|---|---|---|---|---|---|
| 30 ms | held | 0 | 4.26 / 14.0 / 24.2 | 52.6 | 18.5 | 14.7 | 3.9 |
| | **`play` and `rejoin` broken** | 255,816 | 4.46 / 72.4 / 102.9 | 50.7 | 50.8 | 16.1 | 4.1 |
| | **`play` broken** | 202 | 4.26 / 14.0 / 41.7 | 51.1 | 11.2 | 15.1 | 3.9 |
| 15 ms | **`play` and `rejoin` broken** | 5,534,204 | 4.26 / 29.9 / 53.5 | 51.6 | 282.1 | 22.1 | 9.8 |
| | **`play` broken**, by routes that began late | 16,611 | 3.34 / 12.9 / 16.5 | 52.2 | 37.2 | 18.4 | 4.2 |
| | held | 0 | 3.24 / 9.01 / 11.4 | 7.2 | 4.3 | 17.2 | 3.9 |

*Withheld* is how long the host kept runnable cores waiting, summed over the cores. Every gap was reported, but the causes are not traced.
The stalls of about 50 ms may be the kernel's, which stops a full core's real-time threads for that long when an ordinary thread starves.

Other nights ran once each on another machine, and **all broke `play`**. In each, the last devices also began their routes late.

| Night | Avoidable gaps | p99.99, ms | Withheld, s | Reason |
|---|---|---|---|---|
| changeover at 12 ms, which broke `ack` too | 350,045 | 19.7 | 69 | The host slowed most cores together. |
| clock-wars at 12 ms | 318,790 | 14.7 | 74 | The same. |
| bad-night at 15 ms under `bench/take-cores` | 62,269 | 18.1 | 55 | The same. |
| `bench/hour --installed --minutes 12` at 15 ms | 14,144 | 7.0 | 8 | All but 118 were at the start. A scene's recall fills one core. Memory rose by 8%. |

On that host, once it was calm, processes that only copy the festival's frames had a p99.99 of 1.8 ms.

### Its edits

`bench/throughput` has 50 clients edit an installed plant, first at 200 edits a second and then flat out, and checks every answer. Each row is one run.
**It misses its goal** of 1,500 edits a second with no gap at 15 ms, and a p99 of 100 ms when paced.

| Plant | p99 when paced, ms | Edits a second, flat out | Packets of gaps |
|---|---|---|---|
| `--show bench/patch-bay.toml`, 79 nodes at 15 ms | 29 | 1,247 | 0 |
| Stenholt at 15 ms, while the host withheld 5% of the time | 149 | 596 | 14,007 |
| the same, while it withheld 9% | 2,039 | 55 | 403,495 |

On Stenholt the edits' streams leave the cores over 80% busy, and the store shares one disk with 600 devices.
