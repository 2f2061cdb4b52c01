# The journal

One file for each key decision: the problem and how we knew, the options with their numbers, the choice, and the wrong
guesses. A figure here is of the code as it then was. [docs/](../docs/design/architecture.md) describes it as it is now.
Each bug has a page in [bugs/](bugs/README.md). [detailed-rules/](detailed-rules/README.md) has the protocols' special cases, which the documents leave out.

## Time

| | What was decided |
|---|---|
| [passing-time-down](passing-time-down.md) | Each link models two free oscillators, and an estimate goes down the chain, so no servo follows another. |
| [servos](servos.md) | A Kalman filter, though PI is better in mild heat. |
| [timing-structure](timing-structure.md) | `Link` and `Election` in parts, with the same evidence byte for byte. |
| [deciding-voters](deciding-voters.md) | A lock needs most of the first 16 voters that a show began with, so no two parts have one. |
| [switch-kinds](switch-kinds.md) | Switches are boundary clocks by default. Transparent and unaware ones were built too. |
| [election](election.md) | The running time outranks priorities, and only a leader with most devices' votes may vouch for lock. |
| [founding](founding.md) | A plant with no time waits 6 s for missing voters. Also pledges, and cables of declared length. |
| [few-voters](few-voters.md) | The grandmasters and a witness or two vote, and any part plays by a provisional time. It replaces that wait. Also a takeover in 0.1 s and a cold start in 1 s. |
| [crowded-segments](crowded-segments.md) | Devices behind transparent switches take turns to serve. |
| [look-alikes](look-alikes.md) | The pairs of runs that no node can tell apart, and the one answer that each pair gets. |
| [even-delays](even-delays.md) | A delay both ways is told from an asymmetry by the oscillators' course. |
| [bad-stamps](bad-stamps.md) | Noise is learned from a link's quieter direction, no one exchange sets its shortest round trip, and a recording proves nothing. |
| [round-trips](round-trips.md) | Both ends keep a link's round trip on disk. The crew's acceptance is a count, so one end is enough. |
| [outside-reference](outside-reference.md) | A reference may pull show time 1 ppm from what three crystals hold. What a card's stamps can hide. |
| [stock-switches](stock-switches.md) | Behind other makers' boundary clocks a host announces itself or nothing. What their times and timers cost. |
| [profiles](profiles.md) | A profile slows only the Announces. Management is read-only, and PTP is queued by its ports and not by its mark. |
| [card-stamps](card-stamps.md) | A leg falls back on the kernel's stamps while its card fails, and takes the card again. |
| [kernel-stamps](kernel-stamps.md) | A microsecond from real stamps: the quickest of sixteen probes, in bursts of four. |

## Media and the network

| | What was decided |
|---|---|
| [merge](merge.md) | Copies are placed by timestamp and the receiver's clock, and never by sequence number. |
| [catching-up](catching-up.md) | A sender that wakes has two speeds, since it does not know its links. |
| [own-latency](own-latency.md) | Senders tell only the show's latency, and fill in skipped packets beside new ones. A loosened rehearsal is a floor. |
| [sending](sending.md) | Batches through a packet socket, and GSO for large pictures. Why not AF_XDP, and why a small device stays dear. |
| [media-engine](media-engine.md) | Control compiles each patch into small steps, and the engine chooses its stamp. |
| [two-lanes](two-lanes.md) | The second lane keeps no history, and claims a block only after writing it. |
| [cheap-nodes](cheap-nodes.md) | A leg is an interface under the runtime. A node costs what its wake-ups cost, so lanes rest. |
| [cheap-turns](cheap-turns.md) | A lane asks for its memory as it wakes, and its switches wake the standby. The roofline, and what is left above it. |
| [backup-source](backup-source.md) | Both sources go to the converter as they come, and the selected one overwrites the other. |
| [small-gig](small-gig.md) | A device leads with its own clock, and a controller shares its process and its port. |
| [multicast](multicast.md) | A stream stops only when a fresh challenge is answered "no". |
| [hostile-input](hostile-input.md) | Sources are checked at the edge, and PTP is signed. What an intruder and the fuzzers found. |
| [keys](keys.md) | A key for each box, derived from the show's. Nodes sign with the old and the new until all have the new. |
| [spares](spares.md) | A node keeps its name when a spare fills it. Of two boxes, the one longer in service keeps the place. |
| [tagged-formats](tagged-formats.md) | Protocol Buffers behind plain structs, and every record on a disk written twice. |

## Routes and control

| | What was decided |
|---|---|
| [control-plane](control-plane.md) | Each receiver writes its own table, and the show is one register. It replaces the designs of the next three pages. |
| [receivers-table](receivers-table.md) | A table is rows, a withdrawal replays the edits above its cue, and a lineage shows a fork. |
| [routes](routes.md) | Whole tables, versioned by show time, in the store first and then on the receiver's disk. |
| [last-words](last-words.md) | Every answer is saved before it is said. A scene's sample is pencilled in, and a swap waits for its stream. |
| [retries](retries.md) | Both disks remember a receiver's last 4,096 requests, in pages that are sent once. |
| [waiting-to-catch-up](waiting-to-catch-up.md) | A new leader runs no possible repeat, and calls no list whole and no plant protected, until it has heard all who could know better. |
| [replace-only-what-was-seen](replace-only-what-was-seen.md) | An apply, or an edit with no date, replaces only what it saw, or waits |
| [migration](migration.md) | Format 3 is converted once, where a disk or a store is opened. |
| [fresh-nights](fresh-nights.md) | Every failing night of the large swarm, with its cause and its fix. |
| [waits](waits.md) | The silence before a route begins is a gap with a cause of its own. |
| [files-and-programs](files-and-programs.md) | Files, takes and pipelines follow an apply, a mute and a step of show time. |
| [control-plane-nights](control-plane-nights.md) | What the swarm found in the rebuilt control plane, and how an apply tells later changes from earlier ones. |
| [starting-box](starting-box.md) | An empty disk is silent, and an old one asks the keepers, whose answer can only silence it |
| [edit-rate](edit-rate.md) | Where an edit's time goes. A lane vouches for the arrivals that control does not see, and an edit is saved once |
| [mutes-past-long-work](mutes-past-long-work.md) | A controller does its long work on another thread, and meanwhile sends mutes as if it did not lead |
| [cold-start](cold-start.md) | Nobody repeats while the answer is in a queue, and blank devices get their sessions before the show is founded |
| [starting-and-leading-tested](starting-and-leading-tested.md) | An independent test of starting boxes, standbys and quorums. A keeper answers its own question, and a reset waits for the old voters |
| [show-register](show-register.md) | A version of the show is committed before it acts. What cannot be ordered is a fork, which the crew ends. |
| [ids-fixed-at-birth](ids-fixed-at-birth.md) | An SSRC follows from the version that added its stream, and a name stays with the box that had it first. |
| [takeover-on-command](takeover-on-command.md) | A controller with a store of its own leads only when the crew says so. |
| [controller-store](controller-store.md) | SQLite's write-ahead log for one controller, and a fenced log in etcd for several. |
| [armed-changes](armed-changes.md) | An armed change can be withdrawn, and is `superseded` only once no receiver can switch. |
| [outputs](outputs.md) | Levels apply as samples fire, and a mute goes ahead of the store. No lock stops one. |
| [labels-sheets-and-restore](labels-sheets-and-restore.md) | Labels are part of the show. A restore is an apply and then one patch, under one id. |
| [api](api.md) | The server has its own thread, and a standby redirects. |
| [crew-mistakes](crew-mistakes.md) | A double click is told by its place. Also times of day, takes, a strict `rp_filter`, and the limits of a show. |
| [six-last-guesses](six-last-guesses.md) | Six wrong answers that had no test: an NMOS source, a small step of time, an unheard lock, a quicker leg, an export and a feed's timer. |
| [named-or-refused](named-or-refused.md) | Thirteen places where the product guessed what the crew meant, and now does what was named or refuses. |
| [console](console.md) | Alarms name causes, from bulletins that use PTP as the probe. The page polls. |
| [what-if](what-if.md) | A forecast trusts the routes' counters over the alarms, and says what it cannot see. A zone is one alarm. |
| [show-control](show-control.md) | A guest ranks below an operator, so new paths are closed. OSC goes through the API. |
| [restore-in-steps](restore-in-steps.md) | A restore is three ordinary requests that one call runs in turn: mute, apply, patch. It lifts only the mutes that it has tagged. |
| [restore-steps-tested](restore-steps-tested.md) | An independent test of restores, of a new leader beside a rack that is off, and of what an apply replaces. A restore no longer patches a show that changed after its apply. |
| [restored-levels](restored-levels.md) | Why a restore keeps an output at the quieter level while it changes its source. |
| [control-classes](control-classes.md) | The three largest classes are split by job, with the same evidence. Replies carry codes, and a few stored texts are still read. |

## Other people's gear

| | What was decided |
|---|---|
| [native-world](native-world.md) | On real interfaces a node uses kernel sockets, and never steers a clock of the machine. |
| [native-receiver](native-receiver.md) | Media comes in through packet rings. The races against GStreamer and ptp4l. |
| [memory-ports](memory-ports.md) | A ring is a chain of blocks that overwrites its oldest, so the switch trusts no node and waits for none. |
| [switch-process](switch-process.md) | The sim's switch as a process of the product, behind two seams. What a flooding host may cost the others. |
| [native-at-size](native-at-size.md) | 600 installed devices on one machine: unicast delay requests, and rounds of serving. They play a quiet night, and not a changeover. |
| [library](library.md) | libcorvane, takes and playback all go by show time, and never run on a lane. |
| [installed-festival](installed-festival.md) | Every quiet run of the 600 installed nodes, from a collapse at 100 ms to three bad nights of three at 30 ms, and two at 15. |
| [installed-rehearsal](installed-rehearsal.md) | The installed nodes on our switch, with the rig's stand-ins. Booting 600 racks on one machine was the first bottleneck. |
| [where-the-time-goes](where-the-time-goes.md) | The installed festival by phase, stage, thread and core, beside its limit. |
| [installed-tail](installed-tail.md) | Who was late in the installed festival, and the priorities, places and wake-ups that were changed. Longer rests lost. |
| [overload](overload.md) | An overload lasted because the launcher moved busy switches onto one core. A storm of gaps is told in a few incidents. The last runs of the festival. |
| [native-rehearsal](native-rehearsal.md) | Frames stay in the kernel until a fault diverts them to the rig's own fault code. It found joins that were never repeated. |
| [packet-tags](packet-tags.md) | SipHash in a pair of CSRCs, which others step over, in every packet of a plant with keys. |
| [feeds-from-another-clock](feeds-from-another-clock.md) | One device resamples such a feed, by a line under its packets' arrivals, and sends it on as an ordinary stream. |
| [binding-a-feed](binding-a-feed.md) | A feed is bound to the first sender that is heard alone, on the disk and in the show. It glides through slips and changes of buffer. |
| [foreign-pace-and-offsets](foreign-pace-and-offsets.md) | A sender is silent until its pace is proved, and its own announcement outranks its route's offset. |
| [others-sdp-and-sap](others-sdp-and-sap.md) | Where real gear makes us part from the RFCs. |
| [foreign-streams](foreign-streams.md) | They are recut into our packets before the merge, and slip rather than being resampled. |
| [stock-peers](stock-peers.md) | What ptp4l and ptpd found in us, and a JACK bridge that steers by show time. |
| [stock-peers-with-keys](stock-peers-with-keys.md) | A plain Sync that its Follow_Up vouches for, and a lock on one Delay_Req a second. |
| [nmos](nmos.md) | A receiver for each output, and an activation is not an acknowledgement. |

## The worlds

| | What was decided |
|---|---|
| [product-and-laboratory](product-and-laboratory.md) | A rack's program has no simulator and no test signal. The laboratory attaches both through arguments. |
| [platform](platform.md) | A node gets a raw oscillator and a line over it, and hands media over as it arrives. |
| [show-files](show-files.md) | One grammar, in which any name may be many. |
| [stand-ins](stand-ins.md) | How faults and hardware are modelled, so that they flatter nothing. |
| [test-signals](test-signals.md) | Two tables of noise and a watermark, cheap enough to check every sample. |
| [simulator](simulator.md) | Windows that go up and down the tree, and no queue of events. |
| [rig-full-size](rig-full-size.md) | A big plant gets rings in shared memory, and not sockets. |
| [cables](cables.md) | Media crosses the rig's trunks as headers and a docket. |
| [cold-turns](cold-turns.md) | Frames lie side by side in slabs, and a waking node asks for all its memory at once. |
| [latency](latency.md) | Under 50 ms nodes wake in a relay. Understudies were built, and are off. |
| [live-patch-room](live-patch-room.md) | Rings have an untouched reserve for streams that are patched live. |
| [rig-stalls](rig-stalls.md) | A stall costs time and not frames. Which stalls are the host's, and which ours. |
| [rig-tail](rig-tail.md) | A host slows single cores, so an usher moves the nodes that are kept waiting. |
| [wake-chain](wake-chain.md) | Waking nodes as frames arrive halves the median latency. With two lanes for each node, it is the rig's way under 20 ms. |
| [earlier-benchmarks](earlier-benchmarks.md) | The baseline's runs, and others that later work overtook. |
| [runs-before-0.1](runs-before-0.1.md) | Each run of the benchmarks, the swarm and the fuzzers before the first release. |
| [lockstep](lockstep.md) | Rig time waits for the slowest process, so that tests give one answer on any machine. |
| [test-pairs](test-pairs.md) | What cannot be in lockstep runs once for content, and once at its real limits on a fake clock. |
| [stopped-machine](stopped-machine.md) | Real-time tests keep their latency, and ask an outside witness whether the machine was running. |
| [first-run](first-run.md) | All but the real-time tests run side by side. What a clean machine with two cores showed. |

## Many machines

| | What was decided |
|---|---|
| [machines](machines.md) | One gateway on each, one colour to each, and no master of rig time. Every run on real ones. |
| [real-gear](real-gear.md) | etcd 3.5, switches that drop link-local groups, packets longer than a frame, and a silence that outlasted its cut. |
| [deploy](deploy.md) | Red and blue as trees of VXLAN tunnels with no router ports, so that a stream goes only where it is wanted. |
| [fewer-wakes](fewer-wakes.md) | On trunks, a machine's devices wake together and send in bursts. |
| [real-machines](real-machines.md) | Deployed Stenholt on namespaces and on borrowed machines: every run, and where the time went. |
| [trunks](trunks.md) | Encrypted, repaired UDP between each machine's own switches, with PTP stamped by the quickest of many probes. |
| [detours](detours.md) | A stalled or narrow path's frames are sent round by other machines. |
| [crowded-hosts](crowded-hosts.md) | Nodes give way to the tunnel, and clocks may be given a grace. |
| [scale](scale.md) | Ten sites needed neither spines nor summed status. Four other things were wrong. |

## Judging

| | What was decided |
|---|---|
| [checker-model](checker-model.md) | One sequential model, in the order that each receiver gives, replaces a search of all orders. |
| [evidence](evidence.md) | Every packet is recorded, as text, with like packets joined in runs. |
| [unknown-is-not-fine](unknown-is-not-fine.md) | Reports, alarms and the console say what they do not know. Each receiver measures a foreign sender's clock. |
| [why-it-crackled](why-it-crackled.md) | A report that works out each break's cause from what nodes and switches observed. It is set aside: 5 nights in 500 still have a wrong cause. |
| [show-evidence](show-evidence.md) | Native nodes keep rotating records, and a second checker accuses only on what is certain without true time. |
| [foreign-switches](foreign-switches.md) | A show need not describe its switches. Alarms then name hosts and no cable, and a clock that can never lock gives a note. |
| [network-test](network-test.md) | Two machines and whole frames. Silence counts only after a later answer, and a load that fills no queue proves nothing. |
| [two-times](two-times.md) | When two times meet, samples are renumbered and never moved. An output that sounded across both slews by itself. |
| [neighbours-in-line](neighbours-in-line.md) | `align` is judged as promised. A silent output waits for its neighbours, and sample clocks behind a faulty path keep one course. |
| [checker](checker.md) | A packet is excused by a record of harm on its own path, and seldom by a stretch of time. |
| [counting-work](counting-work.md) | System calls, allocations and instructions of media turns are counted, never timed. Planted defects show that the tests catch them. |
| [eased-limits](eased-limits.md) | Which limits of tests had been eased, which are restored, and the fault in handovers that this showed. |
| [test-review](test-review.md) | An independent reader compared the old wall-clock tests with their replacements, and accepted most. |
| [test-review-2](test-review-2.md) | The tests that changed with the new control plane, reviewed. One hid a bug that is mended, and two bugs are open. |
| [test-review-3](test-review-3.md) | The swarm's new crew and the looser rules of the checker, reviewed. One failing night had been dropped, and is back. |
| [changed-tests-review](changed-tests-review.md) | An independent reader checked the changed tests and checker rules. Its findings, and which are closed. |
| [checker-review](checker-review.md) | A second reader checked the rules that changed after failing seeds. Sixteen were sent back and mended, and four are still too wide. |
| [lasting-identity](lasting-identity.md) | Ids are digests of names until the store holds them. Each node gets its own settings, and sixteen keep the whole show. |
| [reused-names](reused-names.md) | A file that has lost a `was` gives a stream another's uid. Packets now tell the sender's names, and the lab can hear the mistake. |
| [latency-change](latency-change.md) | The latency changes on one recorded sample, and every packet tells it to a receiver that missed the change. |
| [judging-routes](judging-routes.md) | Requests are recorded at the controller's door, and each output has a set of what it may play. |
| [show-edits-lab](show-edits-lab.md) | The lab builds hardware for every file of a night, and names streams by SSRC. What the swarm found in applies. |
| [show-edits-swarm](show-edits-swarm.md) | Every failing night of `--edits --keys`, traced. Copies go before settings, and settings before tables; the checker's routes name streams and not their forms. |
| [queue-order](queue-order.md) | Four ways in which a receiver's queue lost the order of the log, and three seeds that still fail. |
| [controller-stores](controller-stores.md) | A controller's file is provisional until most nodes run it. What a swarm of wrong files and stores found, and when `superseded` is said. |
| [audit-show-edits](audit-show-edits.md) | An outside reader checked live edits, spares and armed changes under faults, from the clients' record and the sound. Two audits, fourteen findings, and what became of each. |
| [short-way-to-the-card](short-way-to-the-card.md) | No library's resampler was both short and clean enough. Packets leave when the callback ends, and wake-ups are most of what remains. |
| [packets-not-routes](packets-not-routes.md) | A stream's routes are handed over as one group, with each route's own path kept for cues and faults. Tags and the resampler use vectors. |
| [one-device-alone](one-device-alone.md) | A device's targets with nothing else on the machine, and the cause of each miss. The resampler takes two channels at once. |
| [wakes-and-bursts](wakes-and-bursts.md) | A card's period goes as one message, and a lane looks once before each. Where a device's time goes, beside its limits. |
| [xruns-and-word-clock](xruns-and-word-clock.md) | A card jumps once, at its xrun, and slides the rest. One on word clock is trusted from the start, and looks no sample ahead. |
| [sound-card-delay](sound-card-delay.md) | The latency runs from socket to socket. A late first period was taken for drift, and cost half a minute of alignment. |
| [foreign-restart](foreign-restart.md) | A receiver follows a restarted sender by its announcement, proved by the packets, or by the packets' age. |
| [swarm-locks](swarm-locks.md) | The swarm's failures of locks, bounds and elections, traced: links under heavy noise, leases at a handover, flicker, and relays behind transparent switches. |
| [after-the-eight-causes](after-the-eight-causes.md) | The fresh nights, the older cases and the size, once the guesses were gone |
| [sorting-failed-nights](sorting-failed-nights.md) | Each failed night is `wrong` or `late`, and what the wrong ones came to |
| [last-wrong-nights](last-wrong-nights.md) | The wrong nights that were left, most of them the checker's, and the full sweep |
| [one-build-sweep](one-build-sweep.md) | False `superseded` outcomes, three promises that had become limits, and the sweep on one build |

## Checks and reviews

| | What was checked |
|---|---|
| [costs](costs.md) | What the fixes cost |
| [easings](easings.md) | The checker's and the swarm's easings, one by one |
| [fixes-tried](fixes-tried.md) | The fixes of the third check, tried by others |
| [fixes-tried-2](fixes-tried-2.md) | The fixes of the fourth check, tried by others |
| [fixes-tried-3](fixes-tried-3.md) | The fixes of the fifth check, tried by others |
| [outside-audit-records](outside-audit-records.md) | The outside audit: its records, its findings, and the reviews of tests that changed |
| [promise-check-1](promise-check-1.md) | Promise check 1 |
| [promise-check-2](promise-check-2.md) | Promise check 2 |
| [promise-check-3](promise-check-3.md) | Promise check 3 |
| [promise-check-4](promise-check-4.md) | Promise check 4 |
| [promise-check-5](promise-check-5.md) | Promise check 5 |
| [promise-check-6](promise-check-6.md) | Promise check 6 |
| [promise-check-7](promise-check-7.md) | Promise check 7 |
| [verdicts](verdicts.md) | What became of each bug that was known at `f7a7247f`, or found since |
| [saved-fixes](saved-fixes.md) | Taking the fixes out of work that failed CI |
| [costs-of-the-fixes](costs-of-the-fixes.md) | What the fixes after `f7a7247f` cost |
| [exemptions](exemptions.md) | Everything that the checker excuses has a name and a count |
| [test-review-4](test-review-4.md), [5](test-review-5.md), [6](test-review-6.md), [7](test-review-7.md), [8](test-review-8.md), [9](test-review-9.md), [10](test-review-10.md), [11](test-review-11.md), [12](test-review-12.md), [13](test-review-13.md), [14](test-review-14.md), [15](test-review-15.md) | More reviews of changed tests |
| [narrowing-the-checker](narrowing-the-checker.md) | Allowances that were too wide, and whose fault the last rare nights were |
| [security-limits-tried](security-limits-tried.md) | The stated limits of security, run against the promises |
| [mixed-nights](mixed-nights.md), [traced](mixed-nights-traced.md) | Random nights with all features combined, and the cause of each failure |
| [no-copy-survives](no-copy-survives.md), [receiver-limits](receiver-limits.md) | What a controller and a receiver cannot know. The seventh review says which arguments hold |
| [changed outcomes](changed-outcomes-traced.md), [wrong sound](wrong-sound-nights.md), [clocks](clock-nights.md), [pending](pending-nights.md) | The causes of the other failing nights, and the fixes that were tried |
| [untested-issues](untested-issues.md) | What became of the known issues that had no test |
| [promise-check-9](promise-check-9.md), [10](promise-check-10.md), [11](promise-check-11.md), [12](promise-check-12.md), [13](promise-check-13.md), [14](promise-check-14.md), [15](promise-check-15.md) | Promise checks 9 to 15 |
| [promise-check-8](promise-check-8.md) | Promise check 8 |
| [second-fixes-checked](second-fixes-checked.md) | The reviewers' own fixes, checked |
| [stalled-starts](stalled-starts.md) | Two tests failed while new processes could not start |
| [test-changes-3](test-changes-3.md) | Changed tests and checker rules, read by somebody who did not write them |
| [test-changes-apply](test-changes-apply.md) | The changed test of the apply fixes, reviewed |
| [test-changes-checker](test-changes-checker.md) | Review of the changes to the checker's rules for moving outputs, and of four false verdicts |
| [test-changes-checker-2](test-changes-checker-2.md) | A second reading of the checker's and the promise check's easings |
| [test-changes-checker-3](test-changes-checker-3.md) | Review of three changes to the checker |
| [test-changes-history](test-changes-history.md) | Changed tests: old stores and disks |
| [test-changes-history-2](test-changes-history-2.md) | Changed tests: the quorum for applies |
| [test-changes-last-words](test-changes-last-words.md) | Changed tests and checker rules: last words |
| [test-changes-names-2](test-changes-names-2.md) | An independent reader's verdict on the changed tests for names |
| [test-changes-paths-2](test-changes-paths-2.md) | A review of the tests and checker rules that changed with the fixes for delays |
| [test-changes-quorum](test-changes-quorum.md) | Review of the tests and checker rules that the quorum fixes changed |
| [test-changes-quorum-2](test-changes-quorum-2.md) | Changed tests and checker rules: seats, declarations and islands |
| [test-changes-second-reading](test-changes-second-reading.md) | A second reading: the changes that the first reviewers made to tests and to the checker |
| [test-changes-sound](test-changes-sound.md) | Changes to existing tests, for the fixes to sound |
| [test-changes-sound-2](test-changes-sound-2.md) | A second reader's verdict on the changed tests of sound |
| [test-changes-stamps-and-paths](test-changes-stamps-and-paths.md) | Review of the changed tests of real stamps and of bad paths |
| [test-changes-words-2](test-changes-words-2.md) | Changes to tests of requests and last words, as another reader judged them |
| [third-reading-routes](third-reading-routes.md) | A third reading of the fixes to routes, media and the checker |
| [third-reading-timing](third-reading-timing.md) | A third reading of the latest timing fixes |
| [breaking-feeds](breaking-feeds.md) | An independent test of feeds from another clock, and a second reading of three narrowed allowances of the checker |
| [breaking-stock-peers-cards-and-feeds](breaking-stock-peers-cards-and-feeds.md) | An independent test of stock peers, cards, feed clocks and cameras |
| [breaking-the-report](breaking-the-report.md) | An independent test of the report of breaks |
| [breaking-the-switch](breaking-the-switch.md) | An independent test of the switch, memory ports, trunks and the installed rehearsal |
| [breaking-the-wake-grid-and-feeds](breaking-the-wake-grid-and-feeds.md) | An independent test of the wake grid, the binding of feeds and the short export. Bursts kept patches pending. |
| [changes-in-0.2.0](changes-in-0.2.0.md) | The changelog keeps features and upgrade steps. Its line for each fix is here |

## After 0.2.0

| | What was decided |
|---|---|
| [absent-values](absent-values.md) | What a file leaves out. |
| [counting-a-cards-frames](counting-a-cards-frames.md) | A card's frames are counted against time. |
| [dated-mutes](dated-mutes.md) | Mutes have an age. |
| [edits-at-scale](edits-at-scale.md) | Large requests, and the samples and mutes beside them. |
| [forgetting-requests](forgetting-requests.md) | When a request is forgotten. |
| [pacing-repairs](pacing-repairs.md) | A trunk's repairs give way to new data. |
| [reading-a-backlog](reading-a-backlog.md) | Reading a backlog. |
| [restore-without-a-mute](restore-without-a-mute.md) | A restore with no mute step. |
| [timers-and-rounded-timestamps](timers-and-rounded-timestamps.md) | Feeds from senders that wake on a timer, or round their timestamps. |
| [what-is-heard](what-is-heard.md) | Who decides what is heard. |
| [what-outlives-a-disk](what-outlives-a-disk.md) | Facts that must outlive one disk: switches, retirements, tokens and feeds' senders. |
| [test-changes-0.2.1](test-changes-0.2.1.md) | Tests and checker rules that changed with the first fixes of 0.2.1. |
| [against-the-floor](against-the-floor.md) | The festival before and after the work on speed, beside a plant that only copies frames, and what stands in the way. |
| [cheap-packets](cheap-packets.md) | Less work for each packet, in a device's lane. |
| [cheap-recalls](cheap-recalls.md) | What a recall and a start cost. |
| [one-slow-core](one-slow-core.md) | One slow core. |
| [runs-at-the-source](runs-at-the-source.md) | Evidence that an overload cannot fill. |
| [switch-work](switch-work.md) | Less work for each frame in a switch. |
| [swamped-controller](swamped-controller.md) | A controller that its own plant swamps. |
| [claiming-a-packet](claiming-a-packet.md) | Two lanes, and a packet that is sent twice. |
| [console-in-use](console-in-use.md) | The console on Stenholt and through a takeover, and where its waiting changes go. |
| [kept-nights](kept-nights.md) | The kept nights that lose sound, elect late or echo. |
| [media-leads](media-leads.md) | Leads and old bugs in media that were ruled out, or stay open. |
| [moving-etcd](moving-etcd.md) | When all three members of etcd move, the one that is furthest on starts alone. |
| [old-nights-and-leads](old-nights-and-leads.md) | Old nights and leads of the control plane. |
| [ordinary-networks](ordinary-networks.md) | Trunks on ordinary networks. |
| [packet-price](packet-price.md) | One price for a packet. |
| [postponed-samples](postponed-samples.md) | Postponing a version's sample. |
| [sharpening-the-checker](sharpening-the-checker.md) | Sharpening the checker. |
| [switch-settings](switch-settings.md) | A switch's settings. |
| [time-behind-trunks](time-behind-trunks.md) | Time behind trunks. |
