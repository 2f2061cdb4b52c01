# The outside audit: its records, its findings, and the reviews of tests that changed

This is history. [docs/lab/audit.md](../tests/audit/README.md) says how the audit works today, and the README lists the bugs that are still open.
F30 has [been mended](bugs/bug-check-false-alarms.md) in `corvane check` since.

**In [the latest record](#the-latest-record), at `dfcd7dd`, 36 nights of 37 held. One of the two on real machines broke `election`**, on 14 devices
whose machine died and took the evidence of that election with it (F30). **One swarm seed in 10,000 broke `status`** (F31), and in another 60 error bounds fell short (F32).
The night that had broken `play` through a zone's slow start (F29) now holds. F23, F31 and F32 have been mended since. F30 has not.
Nor are the failures of [earlier records](#the-records-before): live nights that miss packets at 100 ms (F7), and several promises broken while a host starved
one machine (F27).
No acknowledged change was lost while a copy survived, and no wrong sample was played.

## The latest record

The binary is `dfcd7dd`. Another auditor, who saw none of the product's source, ran each night once, on AMD EPYC virtual machines of
8 cores, with `phy` stamps on modelled oscillators. Both checkers judged each.

| | Nights | Failed | Packets played | Acknowledged | Worst locked spread | Worst alignment |
|---|---|---|---|---|---|---|
| `make audit`'s command, alone on its machine: `sim` | 32 | 0 | 62 M | 5,696 | 228 ns | 1.2 µs |
| and `live`, `restore` | 3 | 0 | 8.7 M | 2,487 | 37 ns | 60 ns |
| Narrow Stenholt on eight machines, with disasters: seed 6337, which had shown F29 | 1 | 0 | 261 M | 1,462 | 341 ns | 105 ns |
| and fresh seed 5712 | 1 | **1** (F30) | 247 M | 1,350 | 262 ns | 1.4 µs |

**This closes neither F7 nor F27**, for these hosts were fairly calm: the live nights' stalled for 3 ms at most, and the eight machines lost
5 to 206 core-seconds each to theirs in a night. The nights with weather, and Stenholt's in the sim, were not run again on this binary.

**The real machines** were joined by tunnels. The latency was declared beforehand as **1 s**, with no `grace`, for
[their paths stall](machines.md). That also makes each kill or cut excuse the second before it. In a night of
160 s, over the seed's own faults on nodes and links:

| At about | Machine | Fault |
|---|---|---|
| 10, 48 and 104 s | the controller's, with 119 devices and a grandmaster | power cut; back with its disks kept, then older, then empty |
| 24 s | 98 devices and 5 red switches | power cut; back empty |
| 38 and 78 s | the first grandmaster's | paused for 3 s; power cut, an impostor, and back |
| 62 s | those of the other two grandmasters, and so the controller | cut off from the rest and the crew for 6 s |
| 92 s | the red core's | power cut; back empty |

| Seed | Both checkers | Avoidable gaps | Requests | Leaders lost | Slowest election | Slowest path, at p99 and at worst | Trespasses refused |
|---|---|---|---|---|---|---|---|
| 6337 | all ten held | 0 | 2,095 | 6 | 0.37 s | 0.74 and 3.0 s | all 160, and the impostor |
| 5712 | **`election`** broken; nine held | 0 | 1,895 | 3 | **2.09 s** | 0.74 and 3.0 s | all 166, and the impostor |

**Seed 6337** gave the main stage its power back at 14.08 s, as before. On the machine with 103 of those nodes, the last made its first record after
0.06 s, where it had taken 1.17. The faults on machines came about 0.6 s earlier in the night than they had.

**In seed 5712** the grandmaster lost its power at 46.12 s, and the controller's machine at 48.21 s. On that machine 115 nodes named the new leader
by 46.56 s. The records of the other 14 end between 46.42 and 46.55 s, just before any there had named it, for the power cut took the rest.
Both checkers hold those 14 to their last word until the death, 90 ms past the limit. We infer that they followed with their neighbours, but nothing
shows it, and the night stands as failed.

Two of the product's own runs went beside these, and only its own checker judged them.

| | Verdict | Worst locked spread | Slowest election | Wall time |
|---|---|---|---|---|
| `swarm --first 40594330 --seeds 10000` | **one broke `status`** (F31). **60 of 2,142,829 bounds were exceeded**, all in one other seed (F32) | 557 ns | 1.78 s | 3 min 33 s on 8 cores |
| Stenholt, `bad-night`, `--sim --latency-ms 3.5 --threads 4 --seed 698458` | eight held, over 186 M packets; it does not test `ack` or `keep` | 101 ns | 0.37 s | 121 s, with the check |

The same command took 111 s at `d522a99` and 51 s at `3085183`, on other seeds and machines. We have not found out why.

### The records before

| | Binary | Nights | Failed |
|---|---|---|---|
| `make audit`'s command, 32 with weather from 100901, `sim stenholt 89 7211`, and seed 6337 on machines | `d522a99` | 70 | **1** (F29) |
| `swarm --first 9300001 --seeds 10000`, and Stenholt's `bad-night` on seed 880517, by `corvane check` alone | `d522a99` | 10,001 | 0, and none of the swarm's 2,140,117 bounds was exceeded |
| `make audit`'s command, weather from 100701, `sim stenholt 73 6007`, seed 6011 on machines, and `sim hall 100178`, which had shown F24 | `3085183` | 71 | 0, on calm hosts. Seed 6011 showed F28 |
| Stenholt's `bad-night` and the club's `three-nights` of 72 hours, in the sim, by `corvane check` alone | `3085183` | 2 | 0 |
| `make audit`'s command alone on 8 cores, four of Stenholt in the sim, and weather from 100501 | `e302db8` | 71 | **1** (F7) |
| Narrow Stenholt on eight machines, below | `e302db8` | 4 | **2** (F27) |
| The eight nights of F23 to F26, again | `e302db8` | 8 | **8** |
| `make audit`'s command on 8 idle cores, and two of Stenholt in the sim | `aad4e39` | 37 | 0 |
| `make audit` on 4 cores at a load average of 87, and four of Stenholt | `033ccfc` | 39 | **1** (F7), and one more through a mistake in this checker |
| Narrow Stenholt on eight machines: seeds 1, 2, 3 and 1000 | `60f2e74`, then `033ccfc` | 4 | **3** (F18, F21, F22) |
| Fresh seeds in the sim, in the hour before `e302db8` | several | 128 | **1** (F26) |
| The same, with weather | several | 461 | **7** (F23 three times, F24, F25, F26 twice) |
| `live club 1` and `restore hall 100301`, on 4 cores of a busy host | two of those | 2 | **1** (F7) |

At `d522a99`, **both checkers broke `play` in seed 6337, by 294,000 packets on 110 routes, all between 14.6 and 18.0 s.** The other nine promises held.
The 103 nodes of the main stage on one machine made their first records 0.83 s after their power returned, typically. Its five red switches took 0.58 to 1.17 s.

- On two routes, whose blue path lay on a dead machine, about 900 packets were lost that red should have carried.
- The rest fell in a cut of both uplinks of one deck, from 15.09 s, and would have been lost anyway. Blue recorded dropping them. Red
  recorded none, so they count as owed. We infer that no join had reached it, since the switch above made its first record only at 15.25 s.

The four nights on machines at `e302db8` met the faults above, 4 s later, with the controller on a machine that was not cut off.

| Seed | This checker | `corvane check` | Avoidable gaps | Requests | Leaders lost | Slowest election | Slowest path, at p99 |
|---|---|---|---|---|---|---|---|
| 3 | held | held | 0 | 1,841 | 7 | 1.09 s | 0.20 s |
| 1000, with disasters | **`play`, `align`, `election`, `status`, `rejoin`**, and unanswered requests | **the same five** | 10.3 M | 1,840 | 8 | **6.72 s** | 2.08 s |
| 57 | **`play`, `election`, `status`** | **the same three** | 3.5 M | 2,089 | 7 | **2.05 s** | 1.14 s |
| 5003, with disasters | held | held | 0 | 2,299 | 6 | 0.45 s | 0.44 s |

They ran in that order. Over the first three, the host took 1,247 core-seconds from one machine that met no fault,
and 84 to 320 from each of the others. The slowest paths of seeds 1000 and 57 were those out of that machine, and the clocks behind it lost
their source. A settled island was **185 µs** out of line, marked unlocked. **We replaced that machine before the fourth night.** No other build
ran beside these, so the product is not shown to be blameless, and seed 1000's evidence has F29's slow starts too.

`gaps`, `time`, `slew` and `keep` held by both checkers in all four, and no impostor or trespasser got in. In seed 1000 the clients
were still working through their retries when the night ended: 1,216 requests had no last word, and there was no last listing or roll call.
This checker counts that against `ack` and `claims`. The acknowledgements that were given held.

## What it found on the way

Earlier rounds ran over 400 nights. `make audit` failed in the last two as well, on 3 and 2 of its 35, all in real time.
No acknowledged change has been lost or reordered while a copy survived, and no wrong sample has been heard.

| | Finding | Seen in | State |
|---|---|---|---|
| F1, F11 | An output whose stream was not arriving fell silent for up to 5 s, with no gap reported | `sim club 8 7017` | mended. A wait of up to 200 ms is still unreported, but for a scene's (F24) |
| F2, F3 | `corvane check` called packets owed across a change of delay, and with both of a receiver's cables cut | `sim club 21 29`, `sim hall 39` | mended |
| F4 | api.md gave a port that `up` did not use, and some messages misled | | mended |
| F5 | A new route waited on all its outputs for the longest old delay on any: up to 6 s of silence | `sim club 2` | mended |
| F6 | Just after power-on, `corvane status` showed the last life's `locked` | `live hall 2` | mended |
| F7, F15 | Owed packets are missed in real time at 100 ms: 839, 1,204, 2, 27,496 and 63 on a busy host, and at `e302db8` 177, within 33 ms, on a virtual machine with nothing else to do. Packets took up to 210 ms while the host's own stall was 8 to 57 ms (at `e302db8`, 124 and 33). Of 28 more nights, slowed by a trace and the witness, 4 broke `play`, by 96 to 624 packets. All four did so in a spell, every 120 s, in which the host makes a timer about a hundred times as dear | `live club 1`, `live hall 1`, `restore hall 2` | **open**, and [traced](rig-stalls.md#the-pause-is-a-spell-of-dear-timers) in those four. The rig's own timers make such a spell worse, and `host_stall_ms` hardly sees it: a calm club needed 84 ms where it said 7. The earlier nights had no trace |
| F8 | Where joins were slow, a good route was dropped before the new stream came | `sim hall 1023` | mended |
| F9 | `corvane check` could not be told that etcd had lost its disks | `restore hall 1000` | mended |
| F10 | After a restart, a recall's reply named receivers that were not in the scene | `sim club 7002` | mended |
| F12 | A late duplicate of a refused request took effect | `live hall 1` | mended |
| F13 | A receiver that thawed after 11 s lost packets for 126 ms, where 100 are allowed | `live hall 1` | mended, and not seen again |
| F16 | A commit that waited for etcd used up a scene's lead, and receivers missed its sample | `restore hall 2` | [mended](last-words.md) |
| F17 | Behind transparent switches a clock slewed 271 µs onto a wrong time, and said locked. A reader of changed tests found it | `swarm --harsh --replay 179` | [mended](founding.md) |
| F18 | A swap took effect, unanswered, and its store came back empty. The retry, 196 requests later at that receiver, was `refused`, though a refusal should mean that nothing changed | machines, seed 1 | [mended](retries.md): both disks now remember 4,096 requests at each receiver. Beyond those it is a [limit](../docs/design/routes.md#limits) |
| F19 | `corvane check` cannot be told that a *machine* came back on old or empty disks, and then breaks `play`, `ack` and `keep` falsely | four machines on one host | mended: a machine's `power-off` takes [`disk`](../docs/lab/machines.md#faults-made-from-outside), and [a test](../tests/blackbox/test_check_machines.py) guards it |
| F20 | A route may be `started` twice with no stop between, which evidence.md did not say | machines, seed 1 | documented. The sound is right |
| F21 | Blue carried again 0.61 s after its switches' machine came back, where 0.55 are allowed. Red was frozen, so 96 routes each lost up to about 60 owed packets | machines, seed 3 | [mended](crowded-hosts.md#half-a-second-to-power-up): a returning machine's nodes took 0.6 s to start, and now take 0.12 at most. That night now holds |
| F22 | The checkers disagree on twelve routes, which lack 8 s each. The receiver that we traced came back empty, waited 13 s for switches and show time, and began its routes when both of the sender's uplinks were already cut. Its joins could not pass, so this checker excuses it. `corvane check` stops doing so 11 s after a power-up, and is probably the one at fault | machines, seed 1000 | mended: `check` was at fault, and now dates those joins by the wait for show time. The same evidence holds |
| F23 | A network's switches all reboot under a delay of 50 µs one way, and the other network is then lost. **Clocks 25 µs apart both say locked**, for up to 6 s, and fire unmarked. Both checkers break `time` and `align`; in the club, `align` alone | `sim hall 100012 100125`, `sim club 100318` | mended: each link's round trip is [kept on disk](../docs/design/timing.md#asymmetry). Shown by `tests/plant/timing/round_trips_test.cpp`; these nights were not run again |
| F24 | A scene put a frozen sender's stream on silent outputs, and 113 ms of silence went unreported, where routes.md promised a gap | `sim hall 100178` | mended: a scene's route begins on its sample, so any wait is a gap. That night now holds |
| F25 | `corvane check` called one packet owed that two floods, of 0.8 of the line each, had held for 3 ms in a switch as it lost power | `sim club 100210` | mended: the [evidence was at fault](checker.md#three-last-alarms), since a flood's delay was recorded only as a frame left. No check changed, and that night now holds |
| F26 | This checker alone broke `status` for a device that thaws and locks within 0.25 s of the grandmasters' freezing, since it counted the device's own freeze towards the 2 s. It broke `rejoin` for 7 ms of holdover under jitter on red and a flap on blue, 8.7 s after another device's return | `sim club 52023 100278 100319` | mended: [this checker was at fault](checker.md#three-last-alarms) in both. Those nights now hold |
| F27 | A machine whose paths fall over a second behind costs sound, locks and elections, for as long as that lasts. Its clocks said that they were not locked, and every gap was reported | machines, seeds 1000 and 57 | **open**. [machines.md](../docs/lab/machines.md) advises 2 s of latency and a `grace` on such hosts, which the audit did not try |
| F28 | The report said that two dead machines took 11.2 and 11.4 s of evidence, where 3 are allowed, and passed. Each time matches a node's freeze before the death, in which it had nothing to record. This checker found 1.8 s at most | machines, seed 6011 | mended: the figure leaves out freezes, as the verdict always did. Shown on a night of the sim, cut into two machines; seed 6011 was not judged again |
| F29 | Nodes that power up together on a machine that is already running were slow to start, by about 10 ms for each of them: the last of 33 made its first record after 0.38 s, of 42 after 0.49, and of 103 after 1.17. A path has 0.55 s to carry again. A machine that returns whole starts as many in 0.14 s (F21) | machines, seed 6337 | mended: a dead node's next process starts during the outage and stands by. That night now holds, and the 103 took 0.06 s at most. **A short outage can still come close**: in seed 5712, after 0.99 s with every device off, one machine's 149 took up to 0.51 s, and about a hundred on each of three others 0.08. It was not new: in seed 1000 at `e302db8`, about a hundred took 0.46 to 0.85 s on each of five machines, and up to 2.78 on a sixth |
| F30 | A machine died 2.09 s after a grandmaster, and took the last 1.7 to 1.8 s of 14 devices' records. Both checkers break `election`, since none of the 14 had yet named the new leader where its records end | machines, seed 5712 | **open**. Both checkers are probably at fault, for judging a time of which there is no evidence. Neither has been changed |
| F31 | Eight devices were not locked after 10 s with a sound path, and broke `status`. From a cold start, timing was cut one way on 15 links until 5.85 s, and a grandmaster was frozen at 6.8 s and one lost its power at 9.0 s. The first lock came at 12.4 s. No sound was lost | `swarm --replay 40595861` | mended: the founding waited 6 s for four voters, and each of the two takeovers began the wait for a first lock again. Neither is so now, and the night is a test ([journal](few-voters.md)) |
| F32 | 60 of 684 claimed bounds fell short of the true error, in a night where the leader was frozen while all else lost its power. No promise broke, and locked clocks were within 38 ns | `swarm --replay 40598213` | mended: the checker was at fault. The leader served the right time while its own clock was milliseconds out, and bounds were held against that clock. They are now held against whichever of its clock and its sample clock has arrived |

The audit's own checker has been wrong too. It held a clock still before a kill; took a retry's refusal, with no copy
left, to mean that nothing had happened; compared whole routes where they play in parts (F14); counted F20's route twice;
let a picture fill its whole frame, so that a scene or a change of frame rate seemed to overlap it; dated a last word by
when a client fetched it; gave a device's own stream no path; and called a request stuck that its client had no time to fetch.

## Tests that were changed after they failed

A third reader, who wrote none of them and saw no source, held each change to the promise's own words.

| Change | Verdict |
|---|---|
| This checker leaves a clock unjudged between its last reading and a kill | **As strict** in the sim, where a kill takes a last reading. In the rig there is nothing to judge in those 250 ms. |
| A request that is refused while no copy survives is in doubt | **As strict**, since `keep` asks for one copy. It is wider than its reason, as it covers first tries too. A trial that narrowed it to retries changed no verdict in 60 nights, but was not kept. |
| A `restore` night drops `corvane check`'s word on `play`, `ack` and `keep` | **Wider than it need be**: one lost table drops it for all receivers, all night. This checker still judges all three, so such a night has one judge and not two. That filter is now gone. |
| The expected failures for F1 and F5 are gone; planted silences must break `gaps` too; new tests | **Stricter.** |
| Two unit tests of a route that begins with its first packet moved to a silent output | **Stricter** on a sounding output, which has a new test. On a silent one they fix in place the wait that F11 shows. |
| The swap test's 2 ms delay was run to the end, failed, and went back to 2 s | **As strict.** Run to the end, its one hole is the last packet but one, which never fell due. |
| The hindered join's loss is on all traffic; a jump of heat says `ramp = "0s"` | **As strict.** The first form did not parse, and the second is the same jump. |
| A store that is damaged blindly need not say "corrupt" | **As strict.** It is an added case, and must still lose nothing. |
| The alarm test unlocks a receiver's clock, where it had killed every grandmaster | **Right, but narrower.** The plant then stays in holdover and says Unprotected, as [console.md](../docs/manual/console.md) has it. Cutting a receiver's timing in a whole plant says Failing within 0.5 s. Both were tried by hand, and no test holds either verdict. |
| promises.md: floods, joins, delays, the wait for a controller, `superseded` | **Stricter**, each of them. |
| promises.md: 1.25 s to begin a route; a delay both ways is not sound | **Laxer than the promises** `gaps` and `status`, though no laxer than before. The 1.25 s is now 0.305 s. |
| promises.md: a new leader's later course will do for the bounds | **Laxer** than before. It touches a figure, and no promise. |
| With both copies lost, an old store may run its queue | **As strict.** `keep` promises nothing there. |
| `superseded` may turn into `acknowledged` while a controller is frozen (promises.md and the route swarm) | **Laxer**: the check gave way, and not the system, and for any frozen controller. `ack`'s own words still hold, as the change must be in force. The system has since been mended, and the strict check is back. |

A fourth reader, who saw no source either, judged the first of these and wrote the second.

| Change | Verdict |
|---|---|
| Four tests in `patch_test.cpp`, when the unreported wait fell from 1 s to 200 ms | **As strict**, by reading. Two keep their exact assertions at a wait of 100 ms, and a new one demands a gap at the old 300. Two keep their slack, of 150 and 60 packets. They pin the limit only between 100 and 300 ms. |
| This checker compares the last patch output by output, not route by route (F14) | Source, channel and delay must still agree on every output, and an output fed twice now shows. On three kept nights it caught all of 1,207 planted changes to the listing. A sixth reader found it **as strict**: only the grouping into routes goes uncompared, and that cannot be heard. |

A fifth reader, who wrote none of them, held the GStreamer and JACK tests to "bit-exact", "equal pixels" and "without a click".

| Change | Verdict |
|---|---|
| GStreamer was given an SDP of one leg | **Laxer**: that is not the SDP that we announce. The cause was in the guest's kernel ([journal](foreign-streams.md)), and the test now follows the recipe's setting there. **Restored**, and red is cut as it plays. |
| GStreamer's first second went unchecked | **Laxer.** Its socket was too small, and can be enlarged. **Restored**, from the first sample. |
| GStreamer was no longer given 64 channels | **Laxer**, with the same cause. **Restored.** |
| GStreamer got a machine of its own | **As strict**, and needed: beside another listener it hears a stray packet before its own join. |
| Only two of each peer's pictures were compared | Never changed, but **thin**. Each that our display keeps is compared now, and the two peers must agree on 25 or more in a row. |
| JACK's legs were cut inside the bridge, and not taken down | **Laxer**: a gentler fault, chosen after a failure. **Restored**, and the check that each leg really lost packets is kept. |
| JACK's pitch was skipped after any xrun | **Laxer**: a failure became a skip. Clicks were still checked. **Removed.** |
| JACK's pitch of 20 ± 10 ppm became 10 to 40 | **Laxer**, in a commit about something else. **Restored.** Three runs of three gave 18.7 to 24.2. |

A sixth reader, who wrote none of them and read the source, judged all that had changed since `de18fbb`.

| Change | Verdict |
|---|---|
| The harsh swarm leaves out delays on the links of transparent switches | **Laxer: the test gave way, and not the system.** See F17. They are back in. |
| A receiver without show time may miss a scene's sample | **Wider than its reason**: it covered a sample set for long after the receiver had time. **Narrowed.** |
| What a dead machine's lost records excuse | **Wider than its reason**: faults towards it, whose records survived; a flood of the lowest class; a flap, out of phase. **Narrowed.** Two runs on real machines keep their verdicts. The rest is in the table above. |
| An even delay is sound, but for those that nobody could witness | **Stricter** than before, and **wider than its reason**: any later fault ended it for good. **Narrowed** for light loss. The clocks need the rest. |
| `power_on_to_playing_s` leaves out the wait for an absent controller | **Laxer**, and changed after a miss of 6.59 s, though nothing could play a route that it was never told. **Narrowed** to routes that a disk could lack, and the old figure is back beside it as `power_on_to_last_route_s`. |
| A foreign stream's missing packets are all excused | **Laxer than `play`.** Such a run could not be judged at all before. No witness sees them sent or arrive, so it stands. |
| `--faults` can name etcd | **Stricter** than the filter that it replaced, and laxer than `ack` for 5 s. A test in `test_failover.py` guards F16. |
| Handovers and unrelated faults in `status` and `election` | **Stricter** than before. A handover's 2 s was raised from 0 after failures, and is well within the promise's 10. |
| 305 ms to begin a route | **Stricter** than the 450 before. It was 205 until a seed failed, and the system's wait came back with it. |
| The swap to a dead stream became a scene | **As strict**, but the first workload was lost. **Restored** beside it, and it now allows no gap. |
| The tie line's model path repeats 1% of datagrams, not 10% | **Laxer**, and needless. **Restored** where it loses too. The tests of detours meet no repeats, since those switch detours off. |
| A tie line has 12 s to recover from a stall, where its new test first gave 1 | **Laxer**: the limit followed the system, whose rests last 8 s. With 15% to spare it need not deliver everything. |
| The model of kernel stamps was refitted | **Milder in its tails**, and still above what is measured. Nothing rests on that: under the old model its three tests hold, and six bad nights of six. |
| A flood's junk waits as counted runs; a frame that nothing can overtake skips the buffer | **As strict.** A test holds runs equal to single frames. Bursts that are poured together keep the load, and are burstier. |
| Frames are checked once, and cross trunks as dockets | **As strict** for the promises: a corrupted frame is a new one, and is checked. Figures of cores over rings leave out the copying that real switches do. |
| A machine's silence ends with any letter; a controller's evidence is synced before each commit | **Stricter.** |
| Both legs are seen at once though one is handed over late | **As strict.** One leg must still deliver between two deliveries of the other. |
| The door records a remembered refusal once | **As strict.** The first is still judged. |
| A test's machine waits for its bridge port to forward; fixtures use real addresses and playable tables | **As strict.** No assertion changed. |
| A real device's disk is compacted at 64 KiB | **Milder** in the rig, where `older` now goes back about 60 versions at most. The sim's is as it was. |
| An even delay from the start is not sound on a transparent switch's link, or in a `surveyed` show | **Laxer than `status`**, and came with the mending of F17. The first stands. The second never took effect, since the evidence does not say `surveyed`, and is **removed**: such a night breaks `status`. |
| A cable makes at most eight copies of one frame in a second | **Milder**, where copying faults lie on several links in a row. No single fault is affected. |
| The survivor of an earlier founding is cut off for 12 s, not 6 | **As strict.** The test needs a second founding, which the system now waits to make. A new test demands no lost sound after 7 s. |
| `bench/receivers` takes the better of two tries | **Laxer**, for both rivals alike. Its figure is a best case. |

The outside checker's author corrected six false alarms of its own. Another reader went over them, by reading alone.

| Change | Verdict |
|---|---|
| A route's second, earlier `started`; a picture's route ends at its stamp; a device's own stream has a path | **As strict**, all three. |
| A picture of another frame rate may follow within a frame | **Wider than its reason**: two streams that alternate picture by picture would pass. |
| A last word dates from when a door first gave it | **Slightly wider**: replies are matched by order and outcome, not by request. |
| A request that its client never fetched, but that has a last word at the roll call, is in doubt | **Wider than its reason**: it passed one that was stuck until the whole plant restarted. **Narrowed** to nights on several machines, where it still judges neither a refusal nor an acknowledgement. |

A seventh reader, who wrote none of them, judged [the witness of the host](stopped-machine.md) by attacking a running club.

| Change | Verdict |
|---|---|
| short-night cuts off one more amplifier | **A wrong test, now stricter.** Seed 1 also switched off the first, so `rejoin` went untested in the sim too. Every other event is as it was. |
| A gap is excused where the witness saw the machine stand still | **A wrong test for pauses of 85 ms or more**, which the club cannot ride out. The first replacement was **laxer**: it passed a plant that added 25 ms to a pause of 70. **Narrowed** by stops of 75 ms, which that plant fails, and now **as strict**. The reader saw those stops skipped under four cores; they now run on any number. |
| The same, by a running plant's counters | **Laxer**: a pause of 150 ms hid an earlier 130 of the plant's own. **Narrowed**, and that night now fails. |
| `power_on_to_playing_s` does not time the remnant of a split route | **As strict**, by reading. The wider route is timed, and a silence between the two breaks `play`. |

Real-time hogs on every core and 8 GiB of page churn excused nothing. Nor was a wrong, repeated or unreported packet excused,
when planted in a night with a witnessed stop. Not tried: Stenholt overloaded, and a container's quota of processor time. The stops were
made by signal. In 14 minutes the machine's own took at most 41 ms, so none of those was seen to be excused.

The same reader checked the earlier narrowings. Those for a dead machine, an even delay, a reboot's time and a receiver without
show time **hold**, and each has a test that fails when it is undone. The last had none, since its receiver had show time all along; now it has.
The restored tests and the roll call's narrowing are as described, by reading. Of what was still wide:

| Item | What was done |
|---|---|
| The tie line's 12 s | **Restored** to 1 s for the first case, which recovers in 50 ms. The later one, with 15% to spare, takes 2.75 s and is given 3. |
| 5 s after an outage of etcd | **Narrowed** for a scene's stragglers, to a request that the outage itself overlapped. `restore hall 2` holds with none of the 5 s. Catching up should keep them, as a fail-over may take that long. |
| Pictures of two frame rates | **Narrowed.** Single pictures that alternated did pass. Two routes may now share a display for the longer frame at most. |
| A last word's date | **Narrowed** to replies with that request's key. |
| A request known only from the roll call | **Narrowed.** It is judged by that word, so a refusal must have changed nothing and an acknowledgement must be in force. A kept night with 35 such requests holds. |

An eighth reader, who wrote none of them, judged all that had changed since `3d50a2f`.

| Change | Verdict |
|---|---|
| A receiver's first joins are dated by its wait for show time (F22) | **A wrong check, replaced by one as strict.** It asked for joins that could not yet be made. With a route begun at 18.2 s, a planted loss is excused under a cut from 18.6 s, and caught under cuts from 19, 19.5, 20 and 21 s. |
| A machine's power cut may name its disks (F19) | **As strict.** Only each node's next power-up is marked. Seed 1000 holds with those lines, and breaks four promises without. Like every declared fault it is taken on trust. No short test guarded it then; one does now. |
| A tie line whose detour is no quicker may use it, but posts no piece twice | **As strict** on repeats, by reading, and now by either way. The old count also forbade new pieces on a detour, which is now the design. |
| A node that was late lets frames go round a full queue | **Milder, and it can hide a real overflow.** A port of 9 KiB cost 15 packets in the sim and 55,558 in a calm rig. With the switches stopped for 50 ms every 2 s it cost 54,047; for 60 ms in 110, only 27, with no warning of overload; for 20 in 30, none, with one. The older rule for late frames has a share in that. It asks not why a node was late. A run now warns when this covered over 5% of any node's time. Lateness is still judged, and the sim has no such leniency. |
| The outside checker on frame rates, last words, the roll call, flaps and floods | **Stricter**, each of them, by reading. Older seeds draw as before. |
| An outage of etcd excuses only a request that it overlapped | **Stricter**, by reading, and its test has a new case that must fail. |
| The tie line's 1 s and 3 s to recover | **As strict** as at first, and stricter than the 12 s. The 3 s was fitted to a measured 2.75. |
| A show's `grace` | **Widens no limit**: neither checker reads it. At 750 ms the club's bad night elects in 1.15 s, not 0.40, against the same 2. A run that used it is no evidence for the default. |
| Three tests on several machines, and one of two clubs at once, are skipped under four cores | **Laxer there**, after they broke `play` on two cores (8 runs of 9, and 2 of 2). The skip says so, and drops their other checks too. On four or more they are unchanged. |

A ninth reader, who wrote neither change, repeated the seventh's attacks, which the witness's change had made void.

| Change | Verdict |
|---|---|
| At top priority the witness counts all of its lateness | **Laxer** at first. The kernel lends a core that real-time work has filled to ordinary tasks, ahead of the witness too: up to 54 ms, on all four cores at once. Beside hogs of both kinds, a stop of the club alone for 42 ms had its 62 gaps excused. An ordinary sleeper on each core, whose turns show that the core ran, **narrows it**, and is in: with it, that night failed twice in two, and a real pause excused the same 90 ms as without. |
| A run warns of buffers that went untested | **Holds** for stops of 60 ms in 110, at 32% of the run, and is silent in a calm rig. `play` still reads held there. Tried before overlapping spells were counted once. |

Nothing was excused by one kind of hog alone, by ordinary page churn, by a stop of the plant alone for 130 ms, or by Stenholt overloaded on four cores.
The club on one core missed nothing. Not tried: a container's quota of processor time, and an ordinary user's witness.

A tenth reader, who wrote neither change, judged these by reading alone.

| Change | Verdict |
|---|---|
| The witness no longer runs beside the tests of the native world, JACK and foreign streams | **As strict.** No assertion, limit or traffic changed, and without a witness nothing is excused. Their machine is **milder** by the witness's 2% of each core, as it was before there was one. That load failed two of them, and the native sender's thin margin is not mended. |
| A recording may end in mid-packet | **As strict**, but for under one packet at its end. Only `bench/receivers` uses it, and it checks the length apart. |

An eleventh reader, who wrote none of them, judged the rewritten witness, its wider use and three corrections to the checkers, on two cores.

| Change | Verdict |
|---|---|
| The witness is rewritten, and wakes less | **Laxer** at first. Hogs of one kind alone, or real-time ones with six ordinary ones a core, showed at most 6 ms in 100. With 30 ordinary ones it took the kernel's loan of 50 ms for a stall, where the old one saw 7 ms. Both were fooled by hogs at nice −20, the new one on both cores at once. **Narrowed** by giving its second sleeper that weight: those now show 6 ms, and the 30 still up to 44, on one core at a time. That is under the 50 which excuse a packet. |
| Native outputs and peers' recordings may have a gap in a witnessed stop | **Wrong tests for stops of 85 ms or more**, and native devices are now held to stops of 75 too. A planted wrong, shifted or repeated sample fails, as does a gap that outlasts the stop. A skip of ours passed if it fell whole laps of the loop from a stop. **Narrowed**: one lap must explain every skip. It can still pass beside a stop that itself cost nothing. |
| The JACK tone is not judged around a witnessed stop | **A wrong test**, since the dummy card stops too. **As strict** without a stop. With one, a planted click passes from 0.3 s before it to 0.5 s after it, and fails outside that. |
| The machine may lengthen a stop that the test made | **As strict** unless the witness saw the machine add over 10 ms to the 75. |
| The wall socket | **A wrong test** for our own sender. **Wider than its reason** for a guest's stream, which lost nothing through stops of 150 ms, even when the guest ran on. **Restored** for that. |
| The guide's last step; the console's one alarm | The guide is **as strict**. The console, after a stop, would have passed "Protected" over a cut cable: **narrowed**. Its gaps are judged only by counters, so a stop can hide a few of ours. By reading. |
| What a flood holds at a power cut (F25); a frozen node's lost evidence (F28); a thawed device's source (F26) | **Wrong checks, now as strict**, by reading and by their planted faults. |
| A lock lost to faults on both networks is not put down to a return (F26) | **A wrong check.** The promise asks for a sound path. **Slightly wider than its reason**: a fault of any size counts. |

The sound card's two new tests were also run without its mending, and the one for lost time failed. The mending had a fault, now mended and
tested: when an xrun was told before a long stall was noticed, the hurried period still steered, and the pitch was 120 ppm out.
Two trials failed with no stop to blame: 64 channels to ffmpeg, and the club's stops of 75 ms, which needed 100.3 ms. Those cores were not reserved.
To find whether the witness was the cause, each was then run four times with none, with it as rewritten and with it narrowed. All 24 passed, so the cause is not known.

A twelfth reader, who wrote none of them, judged three later changes by reading, and by replaying one spell's log. No threshold had changed.

| Change | Verdict |
|---|---|
| The witness no longer wakes every 200 µs after a stall | **As strict or stricter**: it sees less of a stall that comes in pieces, and the machine is milder by that load. It now makes two calls on the host at top priority when those are dear. No pair of runs shows what that costs the plant. |
| It reports a crawl, which counts as time withheld | **Laxer.** Two dear calls mark all the time since the last wake, with the witness's own rest and whatever of ours ran, though a core that only computes keeps most of its speed. No load of ours can begin a crawl, so outside a spell nothing new is excused. Inside one, a fault of ours can be, and so can the rig's watcher, whose priority equals the witness's. It also counts towards the smaller allowances for JACK and for a test's own stop. A crawl has no longest length, and no test. |
| A crawl that two cores find counts for all | **Laxer.** Two cores of 32, which need not be the plant's, now do for "most". In the replayed spell, late wakes alone excused no deadline, each core's own crawls 72 ms of them, and this rule 89 ms. Six clubs played through that spell, needing 76 to 80 ms. |
| The console's last alarm may be one for gaps | **A wrong test** after a stop, and **as strict** without one. With one it is **wider than its reason**: an alarm for gaps passes though no route had any. Counters alone judge the gaps, so a stop can hide a few that the cut caused. |

So the rule for crawls is **not as strict** as the one it replaced, and it excuses some of what a plant can play through. The stops of 45 and 75 ms hold
the plant to what a stop would excuse, but nothing holds it to a crawl. In a worse spell, three clubs missed 0, 47 and 165 packets, and three that waited
awake missed 0, 8 and 18. All were excusable. A trial build's 1,397 were not.

`--vigil` changes nothing while it is off, by reading. When on, one core's word stills the usher on all, for up to 340 ms, and a waiting node
keeps its core from the conductor and from ordinary tasks. Only its timing has tests.

A thirteenth reader, who wrote none of it, judged the narrowed rule against the one at `3813130`, by reading and by replaying logs, real and made up.

| Change | Verdict |
|---|---|
| The old rule is replaced, after a club needed 140 ms unaccounted | **Not shown to be wrong** for that run, whose log is gone. The old witness accounted for all 21 spells in its logs beside Stenholt, and for a run that needed 141 ms. It saw as much on two nearly idle cores as on a club's, though another witness shared them. |
| A crawl excuses only if it takes over 75 ms of some 100, and ends | **Stricter in the spells on record.** The old rule excused 47 to 155 ms of deadlines in each, and a club played through two of them. This one excuses none in the spell that six clubs played through, though by only 1 ms. No spell had both witnesses. **Laxer in kind**: two cores, which need not be the plant's, do for most, and a fault of ours passes there. Once the peak is over 75, so do the deadlines that lost only 51 to 75: 50 of the 89 that a crawl of 90 ms excuses. The four clubs' misses had all lost 78 or more, so each deadline could be held to the 75. |
| A crawl counts beside a test's own stop | **Laxer, and it has a fault.** A crawl of 12 ms on two cores excuses gaps after a stop of 75. And once any test has made a stop, that clause applies to all later tests, with no longest length: a crawl of 5 s then excused 4.9 s. Leaving crawls out of it cures both. |
| A crawl counts for JACK | **Laxer.** It was not narrowed: after any xrun, 33 ms on two cores excuse 0.9 s of the tone. Leaving crawls out, but for those that excuse a packet, cures it. |
| The console's alarm for gaps needs a route that had some | **A wrong test** after a stop, and **as strict** without one. With one, gaps that the cut caused still pass if the last gap follows the stop, for this test never judges the evidence, which dates each. |

So it is **not yet as strict**. With the three cures above, what remains is a deadline before which two cores crawled together for over 75 ms
while most woke nearly on time. No load of ours can begin that, but no test holds the plant to it.

A fourteenth reader, who wrote none of it, judged the answer to that list against `3813130`, by reading and by replaying logs, real and made up.

| Change | Verdict |
|---|---|
| A crawl must take over 75 ms before each deadline, and most cores must meet it | **Cured, and stricter on the record.** A crawl of 90 ms excuses 39 ms of deadlines, not 89, and none on 16 cores of 32. The one spell whose log is kept peaks at 72 and excuses nothing, where the old rule excused 47 to 155 ms in each of 21. No spell had both witnesses, and the one that is said still to be excused could not be replayed. **Slightly laxer in kind**: one dear wake counts as meeting it, so two cores for 90 ms and fifteen for 4 excuse the same 39. The 300 ms begin again at a lull: crawls of 270 ms in every 300 excused 3.5 s of 4.8. Neither was seen, and no load of ours can begin them. |
| A crawl beside a test's own stop | **Cured.** The crawls of 12 ms and of 5 s excuse nothing. |
| The console's one alarm | **As strict**: the file is as it was. |
| JACK needs one core stopped, and most stopped or crawling, for over 32 ms | **Narrowed, and still laxer.** A crawl alone excuses nothing. But an xrun anywhere in the log will do, even one that we caused, and the stopped core need not be the card's. A stop of 33 ms, which is under a period, then excuses about a second of the tone, and 68 gaps at any time in the run, where none was allowed. The spell that six clubs played through would excuse 119. No test holds JACK to the stops that this excuses. The old witness saw 27 such stops in 41 minutes, so about one run in five meets one. |

No plain bug was found. The rule for packets is **as strict in practice**, though the old one is still not shown to have been wrong. JACK's old test was
wrong when the machine stopped the card, but the new one is **not as strict**. A fault of ours that shows in most runs still fails it. One that shows only
beside a short stop can pass. Matching each xrun to a stop, and holding the gaps to the rule for packets, would narrow that.

A fifteenth reader, who wrote none of it, judged the answer by reading alone, and found no plain bug: a short stop now counts only within 0.25 s of an xrun,
each report of gaps must follow a stop within 1.6 s, and a run with no such stop is judged **as strictly** as at `3813130`, or more so, for gaps now count to its end.
Beside a stop it is **still laxer**: 33 ms, on cores that need not be the card's, and an xrun that may be ours excuse a second of the tone, and also gaps from a second
before to 1.6 s after, which have lost their limit in number and are not held to the rule for packets.
That matters little, since in the recorded 11 s a gap outside the excused second still clicks, but a fault that shows only in the half second after an xrun can pass, and no test holds JACK to a short stop.

The cap on the number of those gaps has since been put back. The rest stands.

## The swarm at `87f4dd6`

These are the swarm's random nights on fresh seeds, each run once, at `87f4dd6` and a few
fixes before it. `build/swarm OPTIONS --replay SEED` plays one again.

| Options | Nights | Failed | Before: nights | Failed | Seeds |
|---|---|---|---|---|---|
| none | 1,000 | 0 | 600 | 0 | |
| `--harsh` | 300 | 0 | 200 | **1** | 930200197 took 2.28 s to elect, and passes now for no known reason. Two bounds fell short in 930200072 |
| `--armed` | 300 | 0 | 200 | 0 | |
| `--meet blackout` | 300 | 0 | 200 | 0 | |
| `--edits --keys` | 300 | 0 | 200 | **1** | Wrong content: 930500197 |
| `--harsh --edits --keys --armed` | 200 | **1** | 200 | **2** | A request left pending: 940600168. Wrong content: 930600125. No lock: 930600041 |

The clean rows do not mean that those nights never fail. The seeds that are known to fail are listed in four cases of `tests/bugs`, which
[a page of the journal](bugs/bug-W0-failing-seeds.md) names. Most have not been traced, so some may be the checker's fault. None breaks `time`.
With `--names`, about one night in twelve [plays the wrong stream](bugs/bug-reused-name-between-two-files.md).
