# The fixes of the fifth check, tried by others

Each group of fixes went to a tester who had not written it, for up to half an hour on real processes. A verdict is of the commit that its heading names.
A name in backticks is what the tester called a find. Each was then mended, and is on a bug's page, or is in [the known issues](../docs/reference/known-issues.md).
The last two groups tried the mends of the earlier groups' finds. On their advice `9831822` was undone. Nobody else has tried the one-line mend of a removed box in `3844d85`.

## 17beed42

"Before" is the build of d2047c7. Nights are in the sim unless they are said to be native.

| Commit | Verdict | What was tried |
|---|---|---|
| f973dee8, a false rate after a delay | held | 337 random nights of delays that turn, step or end in a cut, with heat. 17 broke a promise: 15 `status`, one `rejoin` and one `time`. 16 of them break it before too, and the other does on 6 seeds of 20, against 8 before. The false lock was 1.03 µs, under heat and a turning delay in a plant's first 6 s, with 60 ns stamps behind transparent switches. It came on 1 seed of 12, and not without heat or later in the night. |
| c4a4677, handovers, pledges and switches | held | 569 nights of ten quick take-overs among cuts, freezes and restarts broke nothing. In 639 first nights with no controller, one lost the lock, as `first-night-without-a-zone-has-no-lock` says, and none had a false one. A waiting order was set against a handover at nine spacings, and the later order won. Native nodes of both builds handed over both ways, and opened each other's disks and stores. The two builds cannot share a rig. **An older bug was found:** on native nodes, a take-over that hands the lead straight back is acknowledged and lost. |
| 4c3ae10, the soonest cue first | held | Twelve mixes of recalls, armed scenes, edits and a withdrawal behind a 100M trunk, six of them on a slightly earlier build. Six break `ack` before, and one does now: two scenes for 40 and 70 devices, armed 10 ms apart and only about 0.2 s ahead. The first is now the late one, and before it was the second. |
| d011444, a packet at a thaw | held | 1,687 nights of freezes around new routes, swaps and restarts broke nothing. Before, 1 of 301 broke `gaps`. |
| 24d0516, a displaced uid | held | The wrong content is gone whether the sender or the receiver has only the file, and with a ten-channel stream. An honest file with such a stream plays between native nodes of the two builds, either way round. Its tests are in bbedc5db. |
| e044a78, a late receiver's offset | only read | No fault was seen. **Its tests are less strict:** it disables `IsFollowedByALateAnnouncementThoughItsNewOffsetOnlyMakesItEarly`, which passed. The README lists that as `early-offset-is-not-followed`, whose case runs it. |
| 539356c, disabling a split route | held | 24 salvos and last-second edits on real processes, of a slightly earlier build, on split and whole routes. One corner is left: if the crew removes the first part and patches the second afresh with its own channel in the last second, that is removed too. The two new tests ask for the same routes as the cases that they replace, and one also checks the answers. |
| d2047c7, tests | held | The test of `declare-off` no longer shows that a native device reaches `holdover`, as its page says. It still tells a quorum from none: without the order, neither of its signs came in 35 s. It merged an untraced seed into another case, which has since become a test. |
| 00f3a973, refusing another build | broken | Met on the way. The launcher's trial passes the build of d2047c7, whose nodes then crash at their first restart. |

## Names, alarms and dates, at 17beed42

All ran as real processes, beside the build from before the fixes. None of these commits changes the checker or what an existing test asks.

| Commit | Verdict | What was tried |
|---|---|---|
| 3d97487, which node a box fills | broken | The first case of the removed rack passes, 3 of 3. So did 22 steps after a renumbering or a swap of names: lost disks, a power cycle, spares, the file applied again. But the fix made three bugs. Boxes that are restarted under their nodes' new names play each other's sound, even with their disks kept, and after a swap no alarm says so. A renamed rack that is removed and put back stays silent. So does, on the next night of a rig, a twice-renamed rack that has a removed rack's name. |
| 0e6bc6f, old files that could mean two things | held | 16 histories of renames, each for devices and for streams. Seven are newly refused, each with a reused or passed name, and each refusal says what to write. One is fairly ordinary: rename a rack, add a new one with its old name, and later remove the first. A stream was renamed seven times with devices of both builds, while the controller changed build and lost its store, and it kept its routes. |
| 1f933b6, alarms under a pending swap and for foreign routes | held | Both first cases pass. 78 swaps, removals, delays, recalls and other requests raised no false alarm in 508 readings, nor did a pending swap over a healthy route. It misses a near case: the cut cable that silences a foreign route with one leg is still said to carry no route. |
| bbedc5d, the count of two first versions | held | Three boxes with a draft reported before four with the plant's file, and the plant's file won. It lost on the earlier build. With three of those four left off, the wait ended and patching went on. Each ran once. |
| 5a3a0e2, an edit before the time was known | held | A controller that was cut off took an edit before an armed change, after it, and before it with a further restart. Each order was right. The earlier build got the first wrong. Each ran once. |

## The fixes to the clients, at 70ec008e

All on real processes, and compared with the build from before the fixes. The 13 scripts that first showed these bugs now pass.

| Commit | Verdict | What was tried |
|---|---|---|
| f26685a5, NMOS receivers | broken | About 20 sequences of borrowing, disabling and applies, on both builds. The fix made two bugs: a reconnection replaces a route that the crew patched after the cut, and a stream that became stereo while its receiver was disconnected plays mono. Also, after a stream has moved, a client that sends `/staged` back whole is refused. |
| d140beb7, `if_removals` | held | Lists with a scene, an armed route and a dead receiver. A changed list was refused, and an unrelated patch was not. Retries kept their answers across a restart, and so did an acknowledged and a refused apply of the older build. Each build opens the other's store and disks. The older build answers 400 to the new field, even on a retry. |
| fcda8014, console | held | A repatch over mixed delays, Undo after a restart of the controller, and Undo or a patch behind a recall whose scene is read late or not at all. If that read fails, an early Undo says that there is nothing to take back, though the recall was made. |
| 9f5b23b6, NMOS source port | only read | Nothing was found. |
| 5b9b5246, redirections | broken | The first case is mended. If the leader's address leads back to the standby, as when both use the usual port behind tunnels, the leader is still never asked. The older build does that too. |
| 93101721, orders | broken | Waits from 0 to 60 s held, and no second answer came on a kept connection. The fix made a small bug: if a retry goes to the backup grandmaster, the show log names only the dead one. |
| 51593934, show log | held | A torn last line, a full disk, and then a turn-over. The controller lived, all 200 later lines were written, and the older file was kept. |
| dbe89172, an output that the card lacks | broken | The other channels sound, and the device outlives its JACK server. The fix made a small bug: those channels have no meters. When the time moved by an hour, one run of 8 had 1 ms of silence, which did not repeat. |
| 45f45037, the console's two seconds | held | As strict about the plant and the page's timers: the same fault and limit, and a look every 20 ms. It passes at 0.84 s. It failed when the page's timers were made 2.5 s late, and when a sender was also switched off. The time that the browser and the server spend working now counts only on the wall clock. |
| c4d8f630, a verdict says why | held | Read, and its first case run again. No other case was tried. |

## Built at 8b178618

All on real processes. The first four are in lockstep, and judged by recorded sound and by replies.

| Commit | Verdict | What was tried |
|---|---|---|
| 8ae0832, the store keeps the old route under a pending swap | broken | **Made by it:** after a power cut the store brings back a route whose successor had played, since it does not save that the route has gone (if the swap's request was closed, or open on one network). So it does if the swap completed while the controller was off. An upgrade during a wait drops the disk's copy. **Missed:** an armed delay still cuts the old route if its request has another kind of edit. **Held:** the six first scripts, and six nights of waiting swaps (1,918 requests, 152 faults). A rename, a removal with and without consent, a swap back, a scene, an armed delay and an apply's swap, each followed by a power cut, a lost disk and a lost store. A receiver that is long off, an old store, and an old disk with a late controller. |
| 6e59878, requests at a receiver that is removed unheard | held | 24 drawn nights of a dead or cut receiver with waiting patches, restarts, lost stores and a removal: nothing stayed pending. Four on an old store: the acknowledged patch kept its word. There a patch that is made after the store's return also waits until the removed box is heard, which is the recorded cost. |
| 842866d, a receiver keeps the list of its edits | held | An apply for a receiver that is away, two lost stores, and 1 to 37 edits between them, on its output and on others, with and without a restart. The apply arrived, and a later edit stood. The earlier build lost the apply. |
| 45794d2, a retry that needs fewer receivers | only read | Its first script passes. No other case was run. |
| f659729f, card inputs in packets | held | Eight cases under JACK, judged by the receiver's log. The wrong order is refused. The first file, an export, named inputs, inputs that were moved to match, ports wired by name, a stream of ten channels and a box that a controller tells all play. Mixed builds were not run. |

The two changed tests were read, not run, and no violation was planted in them.

- `Changeover.APlainSwapToADeadStream...` is as strict. It has the same night and promises, and now asks for sound and no gap on both disks.
- `removal-on-an-old-store-changes-a-word` is as strict for what is still open, but it looks only for `superseded`, where the seed caught any failure. The mended part has three tests that allow only `acknowledged`. Seed 77130025 is no longer replayed anywhere.

## 8b178618

The checker and the rig's status. Violations were planted in copies of real evidence, and honest nights were judged by this build and the one before.

| Commit | Verdict | What was tried |
|---|---|---|
| 621c6774, a second leader at a fault | held | It condemned no honest night. Of 1,500 fresh stock nights with sick leaders, 26 failed, and none for a second leader. A real hand-back passed with each of 15 faults at 6 moments in and around its 2 ms overlap, as it did before. |
| 819b70f1, the show that the disks settle on | held | Eight second nights on the older build's disks passed, with the store and without. The older build blamed one of them. Of 36 nights on disks mixed from four histories, 25 passed; the older build fails the other 11 too, most with the silence below. |
| Its easing: an old disk's latency | held | A device that keeps that latency is caught. So are a lost packet and a stopped route on it, at each of 8 times. |
| 80a8a8c4, the rig's status | held | Names and latency were right after a rename and its undoing, a wider stream, an added one, a lost store, a restart, a second night, and with the controller off. |
| 2b71eb8c, following a box | broken | 700 random nights of swaps amid faults passed, and plants after a plain swap were caught. But two honest nights are still blamed: one where another node's first box displaces a running box (`check-blames-a-box-that-another-nodes-box-displaced`), and the night after a swap (`check-blames-the-night-after-a-swap-of-boxes`). |
| Its easing: the displaced box plays on until it is told | broken | The allowance never ends, since a box that is out of the show never counts as in touch. One that played a route all night after it was taken away passed. The older build caught that (`check-lets-a-displaced-box-play-all-night`). |
| Its easing: a moving box has an empty disk | broken | It ends in time after a swap of two live boxes. If the old box is dead or displaced it never ends, so after a lost store the new box may drop acknowledged routes (`check-lets-a-moved-box-forget-with-the-store`). And while the apply waits for a third device, both boxes are owed nothing (`check-owes-moved-boxes-nothing-while-an-apply-is-pending`). |
| Its easing: new streams are owed 2.1 s after the move | held | A lost packet passed for about 3 s from the apply, and was caught at each of 18 later times. A stopped route was always caught. |
| Its easing: an older disk's routes | held | The old route was caught 0.3 s after the table was confirmed. If the device went on saying unconfirmed, it was caught 1.8 s after the cut ended. |
| 42a5d6f2, requests in doubt | held | Both builds' checkers gave the same verdict on 200 nights of edits, armed changes, late copies and lost stores. By reading, what it remembers does not depend on the time. Its speed was not measured. |

Also found, in both builds: in a rig, a box with an empty disk is silent until a controller answers, if the night before named another show file and this one does not (`rig-box-is-silent-after-a-night-with-other-files`).

## 066a1556

| Commit | Verdict | What was tried |
|---|---|---|
| 725aeb2d | broken | It renames any file among the disks that is named like a renamed node: a stream's WAV, so that the rig does not start, and the store that `--store` names, so that the log is empty. Both are new. Deleting the `was` lines of a renumbering exchanges two racks' disks, and putting the lines back no longer mends it. Disks that a run with no `--out` has kept are still deleted by a later `--out` above them. A swap, renumberings up and down, and six nights of renames under new files, the first file and an export kept every route. The first file, after two renames, had an empty log. A swap made by the earlier build is not followed, as its page says. |
| 17beed42 | broken | A dropped rack played the next day on etcd, and on the earlier build's disks under the new file and the old. All is still silent if the store is empty: after an apply has added a standby, which moves the rig to etcd, or after a lost store. The earlier build has both. |
| a11fb49e | held | The first script. With no controller and one of three WAVs missing, the other two played, the third was silent with a gap, and it played once it was back. Not tried with a sound card. |
| 33340008 | held | An etcd that the earlier build wrote, a renamed show, and six files with a mistake: CRLF, a byte order mark, an export, the old name, and the new name with and without `was`. All kept their routes. A spoiled name stopped it, as documented. Not tried beside a running leader. |
| ebe19d8b | held | The first script. A rig in the same case leaves its SQLite store unread: see 17beed42. |
| 89ce82e6 | held | The first script. A device, a grandmaster and a controller were renamed three times by the earlier build. The export applied, and a plant that was restored from it was whole and exported the same text. |
| 6eaef31e | broken | Read for boxes. A controller that was renamed twice still does not start with the file that was applied. The earlier build has that too. |
| b51fc5a8 | held | A rack with no file logged crew routes and a renamed stream by name. The lock was only read: it is held for one look-up or one insertion. |
| d5e76630 | held | The first script. Ages stayed within 1 s through a dead grandmaster, slow orders, cut timing and a controller's restart, and reached 3 s when all reports took 2 s. |
| 09df6413 | held | The first script, with the real build 1477d47. The rest was only read. |

## Built at 98318221

All on real processes, judged by recorded sound, replies and logs. All five commits should stay. None of them changes an existing test or the checker.

| Commit | Verdict | What was tried |
|---|---|---|
| 3c452321, the store does not bring back a route that has given way | held | Its two first scripts, and six of the earlier fix. Seven cases of a waiting swap: repeated power cuts, a closed request, cuts during the boot, a late controller, and swaps while the receiver is off. Ten drawn nights of 16 steps, with swaps, a sender that comes and goes, and power cuts. |
| 14d3faef, the route under a swap outlasts an upgrade and an armed delay | held | Its two first scripts. Armed swaps and additions to a dead stream, with delays on the same and on other outputs. A downgrade and an upgrade during a wait, and then a power cut. |
| 1f512555, a late copy of a scene's request | held | Six drawn nights with 36 recalls, each retried and followed by a late copy, with cut or dead receivers, restarts and lost stores. They look for harm to ordinary retries. The mended night itself, which needs a lost disk too, was not run. |
| 97913ea0, an order to hand the lead straight back | held | Its first script. 14 orders with software stamps, 0 to 2 s apart, with the leader killed twice: none was lost. 14 more with mixed builds: three were lost, all by the earlier build's grandmaster. |
| a588fcca, a box is known by its cards | broken | Five first scripts pass, as do a spare beside a running neighbour and a box with an empty disk. **Two cases that its parent had right are wrong again,** as they were before the day's fixes. If two racks swap names and one is then removed, the removed box can take the other's place. After a renumbering, a spare under the old name takes the place of a neighbour that is off. What it mends is likelier than either. |

## 98318221

| Commit | Verdict | What was tried |
|---|---|---|
| 98318221 | broken | Its own script passes. But after a renumbering that was really applied, deleting the `was` line still loses a rack (5 of 5); upwards the harm lasts, and a rack plays its neighbour's sound. Downwards, putting the line back now mends it. New: after two racks swap names, the first file fails on the kept disks (3 of 3), where the commit before plays. Best taken back, with the bug listed as known. |
| b453ecb1 | held | Its six scripts, and two older ones. Old and new files in turn after renumberings both ways. Nights with a cut cable, an empty disk and a lost store after a night with an apply. Disks of the build before the fixes open. The test of swapped names is as strict: its markers are still plain files that only a rename can exchange. |
| 0b0a1eb2 | held | Three scripts. About 45 activations beside an earlier build: refreshes, the crew's choices of channels, cut routes, foreign streams, and streams that grow, shrink or move. The only difference: a route that was cut in the middle comes back as two routes, with the same sound. As before, a route that is playing when its stream becomes stereo stays mono when it is named again. |
| ca3c8aa3 | held | Its test, and its script: the log names both grandmasters. In 3 of 4 runs the order fell in the election and was honestly refused, as on the earlier build. |
| 463c518d | held | Two scripts and its tests. Three real controllers named in all 15 ways with no wait, and an edit as each lost power. |
| 0d8406e3 | held | A build with the new mark upgrades through restarts. Two earlier builds are refused at the trial. |
| 23b12640, bfbd6e16 | held | Two scripts and its test on JACK. Meters in a rig show levels, with no gap. The cost of metering before the hand-over was not timed. |
| b754f7d6 | held, with one hole | Four scripts. 407 random simulated nights with moved boxes: no new false blame, and 130 fewer. Of 15 routes dropped in forged evidence, 14 were caught. The other is a spare that has a place from other cables and is then carried to that place's own; the earlier checker caught it. Both checkers call `gaps` broken in 7 simulated nights where a box is displaced while its sender is off; 4 of those were tried in the rig, and held. |

