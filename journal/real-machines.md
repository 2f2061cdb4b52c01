# Installed nodes on real machines

**The question.** One host has neither silent deaths nor unsynced writes, and its paths never stall. Does narrow Stenholt, as `deploy` writes it, play 99.99% of its owed packets at 100 ms on 12 borrowed
virtual machines, through power cuts, a pause, a partition and a replaced machine, and lose nothing that was acknowledged? Does it at an MTU of 1,500? If so, do ten sites fit on at most 100, at 250 ms?

**Declared beforehand.** 100 ms for Stenholt and 250 ms for ten sites, with no `grace`. The crew is that of `an-hour`, with a fresh seed. A fault excuses only the routes that have an end on its machine,
from 2 s before it until 2 s after it, or after a power cut until 2 s after the node has show time again.

## The judge

`corvane check` could not say what a real show owed. It now takes a record of the machines' faults. A fault on a hub excuses nothing of the others', since they have the other network.
`bench/machines/serve` runs a machine's folder without systemd and logs its costs, and `bench/machines/figures` makes the tables below.

## First on one host

Narrow Stenholt on namespaces, at 100 ms, on a quiet 32-core host, with the switches in real time. Short runs have 10 s of edits and a scene; long ones two minutes. No sample was wrong, and every gap was reported.

| Build | Namespaces | Avoidable gaps, in each run | Cores: nodes + switches | |
|---|---|---|---|---|
| As it was | 12 | 6,462, 13,925 and 22,048 of 34 million; 316,162 in the long run | 15 + 7.2 | The short runs missed only as the scene was recalled, first at a wide desk |
| Media threads at nice -10; new placement | 12 | 5,630 and 8,492; 137,519 of 232 million | 16 + 6.9 | The same. The host withheld 281 s in the long run |
| A tick of 1 ms; cheaper table steps, shared timer interrupts and rings read ahead | 12; 6; 6, long | **0; 0; 0** of 35, 35 and 233 million | 14.5 + 4.7; 14.8 + 3.6 | 99.99% were ready in 28 to 33 ms |

The last row's changes were not measured apart there. On the club, on a busy host, the tick alone took the switches from 0.90 to 0.78 cores and added 1 ms.
Six runs on a shared host, which others were loading, all missed 3 to 47% or did not finish, and say nothing. One showed that **overload feeds itself**: a device that has gaps saves and logs them, and then costs twice as much.
With all 1,200 threads in real time on that one host, the nodes took 23 cores and starved everything else, so `serve` has `--crowded`.

The last two rows ran in root's own namespaces, to get priorities that a user namespace has only if `RLIMIT_RTPRIO` is raised, which the host had refused. That went round a limit, and was taken out again.
So `bench/deployed` now runs there at ordinary priorities, and has not been timed so.

**Placement.** A machine could take only 1.25 of an even share of the work. Its cores are now weighed against its trunks. At the default 800 Mb/s, the busiest machine's plan:

| Machines | 4 | 6 | 8 | 12 | 24 | 80, ten sites | 100, ten sites |
|---|---|---|---|---|---|---|---|
| Before, Mb/s | 136 | 229 | 392 | 405 | 478 | 592 | 824, refused |
| Now, at an MTU of 1,500 | 269 | 194 | 267 | 188 | 180 | 391 | 623 |

The first five of "before" are at an MTU of 60,000, which saves 8%. On four machines the search now evens out the cores at the trunks' cost.

**systemd** started the units in two emulated machines, and a stream played across their trunk. That showed the switch at priority 50 and not 60: the drop-in that all units share overruled its own unit.

**`status`** took a clock behind a trunk for a fault, and would have blamed the show's own switches for a dead machine. A bound there is half of the quickest round trip, so a fixed limit would fail every remote site. The limit is a quarter of the latency, and a note gives the widest.

## On twelve borrowed machines

Virtual machines of 8 cores, whose traffic passes a user-space tunnel, at an MTU of 60,000. Their speeds differ by up to a factor of two. **The row at 100 ms is missed.** So an MTU of 1,500 and ten sites were not tried, and the overlays and the fleet stay.
The builds lacked the cheaper table steps of the last run on one host, and those before night B the shared timer interrupts too.

| Trial at 100 ms, with no edits or faults | Gaps in 12 or 15 s, of 1.7 million packets a second | |
|---|---|---|
| Real time, as the units have it | most routes failing | Up to 59% of a machine was stolen. The tunnel, at an ordinary priority, fell 1 to 2 s behind |
| `--crowded` | 64,000 | |
| The same on 4 cores; on 6 | void | The machines had not started and stopped together |
| An idle-class loop on each of 8 cores, so that none halts; the same with real time | 39,000; 86,000 | Little was stolen, but every path stalled for 100 ms. These two may have been out of step too |
| Night A, `--crowded` | 902 routes failing at 15 s | Given up after 80 s, and not judged. The probe, at 4 ms, and its traffic made about a third of some machines' wakes. It now sends every 20 ms |
| Loops on 7 cores; on 6; none | 62,000; 5,800; 5,300 | On 6, nearly all were in one stall of a core, of 144 ms |

Two machines that were always among the most stolen were then replaced, one of them twice. With nothing but the probe running, paths stalled for up to 43 ms in 20 s.

**A second question,** after the night at 100 ms had missed and had lost evidence: with that mended, does a power cut lose anything acknowledged, and do such machines hold at 400 ms with 750 ms of `grace`?

Each night had a power cut of red's hub with the leading grandmaster, and of the controller's machine; 3 s of pause for blue's hub; 6 s of partition for a second hub; and a machine with three desks destroyed and replaced by an empty one.

| | Night B: 100 ms, ten minutes, loops on 6 cores | Night C: 400 ms, 750 ms of grace, four minutes, fresh machines |
|---|---|---|
| Crew's seed | 3416218183 | 973390539 |
| **Owed packets played** | **99.12%**: 9,424,351 of 1,069 million missed | **99.9999%**: 403 of 465 million missed |
| Wrong samples; gaps not reported | 0; 0 | 0; 0 |
| Edits acknowledged | 2,887. Whether all were kept could not be judged | 1,104, and the controller's log ended with as many. No table went back. `keep` held for 50 that met a restart, and could not judge 1 |
| Clocks' own bounds, ms: median / 99% / widest | 1.8 / 3.8 / 44 | 1.5 / 10.7 / 174 |
| The probe, away from the faults: worst path; worst core | 1,098 ms; 283 ms | 292 ms; 129 ms |
| Seconds in which it saw a path over 100 ms late | 99 of 490 | 13 of 146 |

**Night B lost evidence.** A segment's header was renamed into place unsynced, and came back empty from each power cut, so none of those 110 nodes' earlier records could be read. Their streams' earlier gaps are thus not in B's count.
A killed process could never have shown that. The header is now synced, and in night C the cuts took about 5 s of evidence.

## Where the time went

| | The limit, and how it is counted | Night B | Night C |
|---|---|---|---|
| Ready, ms: median / 99% / 99.99% | About 5: a packet's 1 ms, and three trunks at half the least round trip of 2 to 3 ms | 8.9 / 56 / over 100 | 8.9 / 46 / 289 |
| Each machine's 99%, ms: half / 90% / last | | 44 / 79 / 91 | 37 / 63 / 70 |
| Started, s: half / 90% / last | 1: reading the show takes 80 ms, for 96 nodes on 8 cores | 1.7 / lost | 1.3 / 2.4 / 3.2 |
| Has show time, s | 1.6: a grandmaster listens for 625 ms | 3.0 / lost | 2.9 / 3.1 / 3.9 |
| Plays, s | 1.8 | 3.1 / lost | 3.1 / 3.3 / 4.0 |
| An edit's answer, ms: median / slowest 1% | About 15: two syncs and two round trips | 241 / 17,600 | 138 / 23,900 |
| Computing, of 96 cores: nodes | 11, by the least costs ever measured | 16.1 | 17.6 |
| Sending: switches; tunnel, probe and kernel | 1.5 for the trunks' frames and bytes | 5.3; not told from the loops | 5.1; 4.6 |
| Waiting for a disk | | 0.2 | 0.2 |
| Waiting for the host, as stolen cores | 0 | 10.7 | 15.4 |
| Threads that waited for a core, on average | 0 | 85 | 53 |

**Why the last were last.** The slowest 1% of edits are about as many as were asked of the machine that was being replaced, which took 45 to 50 s. The last to start had 80 nodes, and 2.2 cores stolen on average.
In night B, 91% of the gaps fell within 2 s of the probe seeing a path or a core over 100 ms late, and all but 40 of the rest within 2 s of one over 50 ms. Three fifths were at the three desks of the replacement machine, which had 6 of its 8 cores stolen for seconds on end.
Night C's 403 were at one desk, in the one such moment of its machine. Red and blue cannot help there, since both end on that machine.

**What stands in the way.** These machines are mostly idle and mostly waiting: 53 threads queue for a core while 53 cores are idle. A halted virtual core wakes slowly on a crowded host, and a machine's threads wake 40,000 to 80,000 times a second.
The probe shares that load, so it does not show that the hosts would stall so without us; idle, they did not. Fewer wakes are therefore the next thing to try: senders that send several packets in a turn at a long latency, and a sleep that grows with the latency.

**Wrong guesses.** That hubs' bandwidth would be the limit: they sent at most 578 Mb/s, and a stalled hub cost only its own leg. That keeping cores awake would cure the stealing: it did for seconds, and not for a night.

**Not traced.** After its pause in night C, one machine's clocks raised "Uncertain time" for over 20 s. Others did now and then, probably while they slewed by under their bound. That no longer raises it, but the change has not run on real machines.

## With fewer wakes

**The question.** The nodes now [wake together, and far less often](fewer-wakes.md). One host cannot say whether that cures the waiting of crowded virtual machines. Does the row at 100 ms hold now, on 12 of them?

**Declared beforehand.** The same night as B: 100 ms, no `grace`, ten minutes, the same five faults, and the probe beside it. No machine is swapped for being slow.
Short trials without faults come first, on the same machines: the build before and after, ordinary and real-time priorities, and one lane or two. The night uses whichever had the fewest gaps.

**The trials.** Each is one run at 100 ms, in this order, with 20 or 28 s counted. The row allows about 170 gaps a second. Wakes are those of our own threads.

| | Gaps a second | Thousands of wakes a second | Cores: ours; stolen |
|---|---|---|---|
| Before | 1,400 | 284 | 22.2; 24.9 |
| After | 9,200 | 130 | 15.0; 23.1 |
| After, in real time | 94,000 | | |
| After, with two lanes | 32,000 | | |
| After, with both | 97,000 | | |
| After, kept to 3 cores | 16,000 | | |
| Before | 2,200 | 264 | 22.9; 28.2 |
| After | 1,300 | 133 | 14.2; 13.3 |
| After, kept to 4 cores | 1,500 | | |
| After, kept to 3 cores | 180 | | |
| Before | 9,500 | 275 | 22.2; 26.3 |

The change halves the wakes and the interrupts, and saves a third of the cores. **It makes no difference to the gaps that these trials could show**: one setting differs from itself by up to ninety times, as the hosts' other work comes and goes.
Real time is still worse, since paths then stalled for up to 2.6 s. No setting was best, so the night ran as B had, with `--crowded` and one lane, but without B's loops.

**A further question,** after that night had missed: what is the lowest latency that holds? The same night runs at 250 ms, with no `grace`, on fresh machines. A third follows, lower if that holds and higher if not.

| Ten minutes, with all five faults | Night D: 100 ms | Night E: 250 ms | Night F: 400 ms |
|---|---|---|---|
| Crew's seed | 4006243066 | 1442232643 | 3820836976 |
| **Owed packets played**, of about 1,111 million | **99.545%**: 5,048,957 missed | **99.957%**: 477,644 missed | **all** |
| Wrong samples; gaps not reported | 0; 0 | 0; 0 | 0; 0 |
| Edits acknowledged; unanswered | 2,907; 0 | 2,910; 0 | 2,913; 0 |
| Acknowledged tables that met a restart: kept; lost; not judged | 280; 0; 29 | 134; 0; 13 | 137; 0; 9 |
| An edit's answer, ms: median / slowest 1% | 161 / 11,400 | 193 / 10,400 | 126 / 9,400 |
| Clocks' own bounds, ms: median / 99% / widest | 1.1 / 4.1 / 30 | 1.2 / 4.7 / 48 | 1.0 / 2.4 / 7.3 |
| Ready, ms: median / 99% / 99.99% | 16 / 67 / over 100 | 15 / 81 / 243 | 15 / 33 / 165 |
| The probe, away from the faults: worst path; worst core | 1,142 ms; 124 ms | 910 ms; 132 ms | 189 ms; 142 ms |
| Of those 495 s, the ones in which it saw a path over 100 ms late; over 200 | 117; 11 | 90; 15 | 13; 0 |
| Cores: nodes and controller; switches; stolen | 12.6; 4.0; 17.8 | 12.0; 4.1; 10.6 | 10.7; 3.3; 10.0 |
| Threads that waited for a core, on average | 73 | 76 | 50 |

Each night had machines of its own, and ran once. F had the calmest by far, so it does not show that 400 ms would have held on D's or E's, whose paths stalled for longer than that once and twice.
F's build was later, and had the larger buffers. None had the mend for [patches that stayed pending](breaking-the-wake-grid-and-feeds.md), though none was left so. Evidence stops a few seconds before a power cut, and 15 s before the machine was destroyed, so those seconds are not counted.

**The row is missed again,** so an MTU of 1,500 and ten sites were not tried, and the overlays and the fleet stay. The lowest latency that has held is 400 ms, now with no `grace`.

**The measured reason.** In D and E some path was over 100 ms late in about a fifth of all seconds, by a probe at the highest priority. Both colours cross one tunnel and end on one machine, so the merge cannot help.
In night D, 93% of the gaps away from the faults fell within 2 s of such a second, and all the rest within 2 s of one over 50 ms. In E, 99.9% did, and 79% within 2 s of one over 200 ms.
At the worst, a host withheld over 6 of a machine's 8 cores while the machine wanted under 2.

**Is it our load?** Partly. On D's machines, just after the night, the probe alone saw 98 ms at worst in 45 s. Beside two loops that never sleep, which take about as much as the plant does, it saw 91 ms in 90 s, and the hosts withheld 6.4 cores in all.
So these hosts use up nearly all of 100 ms with none of our code running. But the plant, which wakes every core 125 times a second and sends 1.6 Gb/s through the tunnels, makes them worse.

**Wrong guess.** That the wakes were the cause. Halving them took the misses from 0.88% to 0.45%, which is within what one set of machines differs from the next. A woken core waits for its host however many threads it was woken for.
Left to try are a machine's nodes as threads of one process on two or three cores, and hosts that are not shared.

**Clocks after the pause.** No night raised "Uncertain time". In E the paused machine's clocks raised "Wrong time", which had gone 12 s after the pause. In F they raised it 40 s after the pause, for about 15 s, while the probe saw that machine's paths 30 to 50 ms late and their bounds were about 2 ms.
Their estimates had probably wandered by half of the bound, which is the alarm's limit. That was not traced further.

## At an MTU of 1,500, and at ten sites

**The questions.** One host has no path that narrows or stalls, and cannot hold 6,000 nodes.

1. Why did the units' real-time priorities make things far worse, and what should `deploy` write? Short trials on the 12 machines of the next question come first, in turns.
2. Does narrow Stenholt play at an MTU of 1,500 and 100 ms, with what `deploy` writes, through night B's five faults?
3. What breaks first at ten sites, at 250 ms: a cold start, a dead grandmaster, a dead controller, a label, or a scene for all?

**Declared beforehand.** No `grace`, and no machine is swapped for being slow. A gap is *away from the probe's stalls* if no path or core was over half of the latency late within 2 s of it.
Ten sites get 48 machines of 8 cores, since ten times Stenholt's load is half of those, and the fullest must hold its nodes' show files in memory. Their MTU is 60,000, since the hubs plan more than these tunnels carry at 1,500.
The scripts are first tried on four small machines.

All ran on shared virtual machines, whose traffic passes a user-space tunnel, and whose speeds differ by up to a factor of two. They took 198 core-hours in all.

### Priorities

Each trial is 25 s at 100 ms, with no edits or faults. The four settings ran in turn, twice. Before them, the probe alone saw a path 96 ms late.

| Nodes; switches | Avoidable gaps, of 34 million | Worst path, ms | An ordinary thread's worst, ms |
|---|---|---|---|
| Real time; real time, as the units had it | 57,805; 686,482 | 544; 3,881 | 183; 406 |
| **Nice -10; real time** | 739; 890 | 92; 76 | 44; 48 |
| Ordinary; real time | 61,957; 24,034 | 154; 115 | 54; 127 |
| Ordinary; ordinary | 2,249; 0 | 115; 149 | 34; 39 |

So [real time starves what carries the trunks](bugs/bug-real-time-nodes-starve-the-network.md). The other three cannot be ranked by two runs on such hosts. `deploy` now writes the second, which all earlier nights had.

### Stenholt at an MTU of 1,500

Night H answers **a last question**: devices had meanwhile been given a second lane at every latency, and the controller had been mended. Does the night still hold? It had other machines than G.

| Ten minutes at 100 ms, with all five faults | Night G: one lane | Night H: two lanes, and the new placement |
|---|---|---|
| Crew's seed | 4054868864 | 2651239576 |
| **Owed packets played**, of about 1,070 million | **99.955%**: 475,622 missed | **99.40%**: 6,475,181 missed |
| Wrong samples; gaps not reported; crashes | 0; 0; 0 | 0; 0; 0 |
| **Seconds with gaps that were away from the probe's stalls** | **0** of 225 | **0** of 84 |
| The same, counting only stalls of over 100 ms | 45 of 489 | 48 of 363 |
| The probe: worst path; worst core | 291 ms; 116 ms | 2,124 ms; 208 ms |
| Requests acknowledged; superseded; refused; unanswered | 2,893; 40; 2; 0 | 2,883; 52; 0; 0 |
| An edit's answer, ms: median / slowest 1% | 88 / 14,500 | 95 / 19,100 |
| Ready, ms: median / 99% / 99.99% | 14 / 37 / 103 | 16 / 56 / 108 |
| Plays, s: half / 90% / last | 4.6 / 4.6 / 4.6 | 3.6 / 3.6 / 3.6 |
| Cores: nodes and controller; switches; stolen | 9.9; 3.5; 10.1 | 9.4; 3.2; 11.8 |
| Threads that waited for a core, on average | 49 | 51 |
| The busiest hub's peak | 575 Mb/s | 574 Mb/s |

The aim of 99.99% is missed. The probe shares the tunnel with the plant, so its stalls are partly ours, and in H only a seventh of the night was away from them.
Over half of H's missed packets were at blue's hub, which has three desks, and from which the host took 5 of 8 cores for 40 s on end. Two nights on different machines cannot say whether the second lane had a part. In H two grandmasters led at once for 17 s, not both locked. That was not traced.

### Ten sites

| Run | What happened |
|---|---|
| 1 and 2: as deployed, and with the test signal | **No box had its settings after two minutes.** [The controller was swamped](swamped-controller.md) |
| 3: as deployed, with the first mends | Half of the machines had started after 7.1 s, and all had begun their routes after 12.4. But a sender with no input sends nothing, which we had overlooked, so every route had gaps. That storm swamped the controller, which shared its machine. Given up at 100 s |
| 4: with the test signal | It played. Then a scene swapped a quarter of the sources across the sites, and was accepted. The root hubs took 3.3 Gb/s against a plan of 0.4, and their switches were full. 79% of the night's packets played, none wrongly. In that storm 88 of 126 requests had no answer, and so the scene could not be undone. One machine's evidence was lost, by our mistake |
| 5: below | **A further question:** with a scene that the trunks can carry, and storms paced, do the five events pass, and does the controller come back? |

Run 5 lasted 295 s, with an edit a second and seed 1835602927. **99.30% of 5,745 million owed packets played. No sample was wrong, every gap was reported, and nothing crashed.** All 165 edits were acknowledged. **Neither label was, before the run ended.**
Its build had [an earlier form](swamped-controller.md#what-failed) of two mends.

| Seconds | The limit, and how it is counted | Half of the machines | 90% | Last | Why the last were last |
|---|---|---|---|---|---|
| Cold start, until it plays | 19: with the test signal, each device reads the show for 1.2 s, and a machine has 125 on 8 cores | 24 | 41 | 72 | More work: 218 devices |
| The same as really deployed, from run 3 | 3: the controller reads the show, and listens | 9.6 | 10.0 | 12.4 | Red's root hub; not traced |
| The leading grandmaster's machine dies, until all follow another | 0.44, the silence that they wait for | 0.56 | 0.63 | 0.74 | |
| The controller's machine is back, until it first answers | 2, to read the show | | | under 4 | Its status then stayed unknown for over a minute, beside the labels |
| A label, until a machine's boxes run it | 2.6 of processor | 86 | 88 | 92 | Waiting: for the keepers, piece by piece, and for a controller that died 64 s into it |
| A scene for all, until the tables have it | 1.3, its lead | 1.3 | 1.3 | 1.4 | |
| The same, until it is acknowledged | 1.6 | | | 15 | Waiting for the controller to read 5,600 answers, beside a label |
| An edit: the median, and the slowest 1% | 0.02 | 2.2 | | 30 | The same |

Saving the scene took 5.9 s. Of two later recalls, one met the power cut, and was superseded by edits after 31 s. The other took 15 s, and 13 receivers switched late.
A backup grandmaster was also stopped for 15 s, in the belief that it led. No packet was missed meanwhile.

| Of 384 cores | |
|---|---|
| Computing: nodes; the controller | 99; 1.1, with its one thread full from the scene's save to the end |
| Sending: switches; tunnel, probe and kernel | 22; 26 |
| Waiting for a disk; for the host | 2.3; 35 |
| Threads that waited for a core, on average | 1,630 |
| Ready, ms: median / 99% / 99.99% | 15 / 57 / 243 |

**The gaps.** From the last start until the hub's power cut, 4.2 million packets were missed, of about 3,000 million. 3.7 million of those came in the 40 s in which the label's version reached the boxes. Most of the rest were probably in the cold start, while other devices still read the show.
The probe saw a path 1.4 s late, and something over 125 ms late in 108 s. Twelve of the 86 s away from those had gaps, which were not traced.

**What stands in the way** is the controller's one thread, which a calm plant fills to three quarters, and [the label's round trips](swamped-controller.md#what-stands-in-the-way).
Nothing refuses a scene that the machines' trunks cannot carry. And `corvane check` took 10 minutes, about half of it for 6,004 headers of 1.1 MB that each list the whole show.

**Wrong guesses.** That the hubs' bandwidth would break first. And that the simulator's 6,000 devices had said anything about the controller.
