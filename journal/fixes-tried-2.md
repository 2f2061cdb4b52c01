# The fixes of the fourth check, tried by others

Each group of fixes went to a tester who had not written it, for up to half an hour on real processes. A verdict is of the commit that its heading names.
A name in backticks is what the tester called a find. Each was then mended, and is on a bug's page, or is in [the known issues](../docs/reference/known-issues.md).

## Three late fixes, tested at d2aa8af

All on separate processes. The three scripts that first showed the bugs now pass.

| Commit | Verdict | What was tried |
|---|---|---|
| 9e97058, a looser `--latency-ms` | held, with gaps | A store from `up --latency-ms 300` gave the file's latency on native nodes and in lockstep. So did the export, also after a `box replace` and a scripted apply. Beside it: in lockstep, an option above `rehearsal_latency` makes an export that does not load and stops `box adopt`, and `show apply --latency-ms` fails in the same way on the wall clock (find `long-lockstep-latency-spoils-the-export`). On disks from a lockstep night the option is silently ignored, and the night is judged against it (find `second-night-after-a-latency-apply`). A store from a wall-clock rehearsal of 1477d47 still gives real gear the rehearsal's latency (find `old-rehearsal-store-keeps-its-latency`). |
| 463058a, a spare on other cables | held, with a gap | Two spares on each other's cables; one spare through a power cut; and a second night for each, by the same disks and with an export. Orders were acknowledged for each node that had a box, and stayed pending for the one that had none. Every spare was in its place on the next night. But the checker calls all six nights broken, since it takes the spare for the node whose cables it has (find `check-blames-a-spare-on-other-cables`). |
| b54e914, an apply just after a cue | held | 32 applies in lockstep, from 2.5 s before the cue's time to 0.1 s after, with the controller's links slow by 0.2 s or 0.8 s both ways, and by 0.8 s each way alone. Each of the 11 that came after the switch was refused. The others were superseded, or acknowledged before the cue. The cue's route played and was listed in all 32. Not tried: a lost store in that moment, where the show's copy of the part has another date. |

## Fixes to requests, refusals and applies after lost stores, tried at 4c70a0c

On real processes, in lockstep but for the two nights of the checker's changes. "Before" is d2aa8af.

| Commit | Verdict | What was tried |
|---|---|---|
| 6d370bd | held | A delay, a swap and a removal sent `together`, each followed at once by an apply that replaces their route. Before, the delay went to the new route. |
| 56ca5d8 | held | The first controller lost at 24 moments, 9 of them on slow links, and the next with another file. A later patch was always acknowledged. Before, it got no last word at 2 of them. Plants of over 16 nodes and failing disks were only read. |
| 36699e7 | broken | It mends its case, also beside a later cue, a refusal and a retry. But after 4,400 refusals and one lost store, the last apply is made again over a later acknowledged patch (3 of 3, and not before): an archive that has forgotten everything passes for one with no later edit. And as before, an edit of another output or a saved scene still drops the whole of a missed apply, and the file is then acknowledged. |
| 5e8d84b | held | A change armed 20 s ahead, links that then turn 600 ms slow, and a patch on each side of its sample. A wait of minutes was not tried. |
| c525c0e | held | A refused name is given to a new receiver, the store is lost, and only that receiver is heard. The late copy is refused. Before, it was `unavailable` until others were heard. |
| 33c705b | held | Nine kinds of request under a used id: with all on, with a receiver off, and after a lost store. 100 at once. 200 that waited for a receiver hardly delayed other patches, and all were refused when it came. |
| 541833c | held | Five refusals (patches, scenes, an apply) that wait through a restart, through a lost store, and to the end of the night. `corvane check` found nothing wrong. |
| d5d3326 | held | A trunk that an unheard receiver fills with foreign streams: `unavailable`, then refused. Before, it was acknowledged. A wide trunk and another switch are not held up. The case that it leaves open is as described. |
| 52144ae | held, and laxer than it need be | Still caught: the silence once the grandmaster is back, and 0.5 s more of it. No longer caught: the same late start when two reachable nodes were in touch at the apply and could give the show back. One node out of reach is enough for the excuse. |
| 140a30f | held, and a little laxer than it need be | Still caught: wrong content before the sender's restart, on two other streams meanwhile, and packets 10 samples late. No longer caught: wrong content in the 0.75 s after the sender had its settings again. |

**Changed tests** (read). The four in `last_words_test.cpp` that now ask again for 100 ms still demand the same refusal and the same sound, so they are as strict. The two that were disabled have the same bodies.

**Other builds.** Each build opened the other's store and disks, with a pending apply, a cue and a refused name in them, and fetched the other's copy of the show into an empty store. The two could not share a rig:
under `--upgrade-to`, in either direction, a restarted node aborts as it reads the rig's own shared memory, which `docs/design/formats.md` says that they must agree on. So no night had both.

**Under load.** Four nights of the promise check, with 1,243 requests and 69 faults, broke nothing beyond the limits by the independent judge. In one, `corvane check` wrongly said `broken`: it takes a late copy of an apply at an old store for a return to that store's show. It did so before too.

## The tools, the console and the checker, built at 1c7de15 and then at 9d5e5e8

| Commit | Verdict | What was tried |
|---|---|---|
| 5441b8e, retries for a relative time | held on one build; broken across two | Five kinds of first try (switched, recalled, withdrawn, and two refusals) kept their outcomes through two lost stores, and another offset was refused. Stores open in both directions, and retries with a time of day or with none survive an upgrade. A retry for a relative time across an upgrade is `refused`, though its cue is armed. After a lost store, a recall waits for any unheard receiver, and not only for the scene's. |
| 5441b8e, exit codes | held | 18 commands wrote to a full disk, with and without `--json`. Listings exit 2, and changes keep their codes. `corvane fault` exits 2 there too. |
| f9ce7cc, an apply's place in the console | broken | With one amplifier off and the controller restarted, an apply that must wait for it stops every later patch from that tab. The earlier build sent them. |
| 8505393, Undo | broken in a near case | One early Undo is right. While it waits, a save or a second Undo overtakes it, so the scene keeps the mistake, or the second Undo is lost. |
| 8505393, JACK ports | held | A playing route stayed protected while an apply asked for too many ports, dropped outputs, and renamed a stream to `output`. A route to a brand new output began with a gap of 11 packets, as its page allows. |
| 8505393, `--latency-ms` | broken | The lockstep export drops the passed `rehearsal_latency`. But on the wall clock, `show apply --latency-ms 300` is no longer refused, and makes 300 ms the show's real latency. A file with no `rehearsal_latency` did that before too. |
| dfa728e, a cue and a blackout | held | 17 blackouts in lockstep, from 59 ms before the cue's time to 250 ms after. None before it fired the cue, and each after it left it switched. The line is the cue's stamp, so a blackout within one latency after that keeps a cue that had not yet sounded. |
| b6885a7, a second night | broken: laxer | On etcd, a lone controller is excused for the first 5 s even of a first night. A missed sample planted at 4 s passes, where it was caught. At 8 s it is caught. The rules for an older disk and for a hole in the records were only read. |
| 3cfc040 with 2dd1dc0, a split before a swap | held | 108 honest simulated nights pass. It is laxer only within its 500 ms: a swap forged to be due 500 or 700 ms before the split is caught, and 400 ms is not. In both builds, another edit of the route near an armed change hides that it missed its sample. |
| 49e1e3e, the night after an apply | held; misses a near case | Second nights pass after five kinds of apply, and after a new latency on etcd, on lost device disks and on the earlier build's store. Four planted violations were caught. With a lost or an old store, the night is still judged broken. |
| 9d5e5e8, a late copy of an apply | held: stricter | Six real nights with a retried apply on an empty or old store pass. Six planted late copies that did take the show back are all caught, where the earlier build caught one. |

Of the existing tests, 5441b8e changed one to expect `acknowledged` in place of `unavailable`, with a longer wait, which is stricter. 49e1e3e mended the file of an expected failure, which had not been valid TOML. Both were only read.

## NMOS, SAP and foreign senders, built at c2a791f

All on real processes, unless it says otherwise. Each find showed at least three times, and not without its trigger.
The scripts of the ten bugs that first led to these fixes all pass, in one run each.

| Commit | Verdict | What was tried |
|---|---|---|
| 9c3f1d7 | broken | It made three bugs. A stereo stream that is split for its delays loses a channel if the salvo also disables the second receiver, or if the stream is moved there (`nmos-split-stereo-loses-a-channel`). A delay in an activation's last second sends it again, over a later cue (`nmos-delay-follow-up-overrides-a-later-cue`). A scheduled disable removes a patch that the crew made in its last second (`nmos-scheduled-disable-loses-crews-work`). It misses two cases: that disable can forget delays too, and a receiver that followed a moved stream cannot be enabled again (`nmos-moved-stream-cannot-be-enabled-again`). What held: a delay at 12 moments around the switch, 20 delays in the last second, a receiver that was cut off, four kills or pauses of the leader with a split activation and a cancelled one, and activations that the earlier build had stored. |
| 2425adb | broken, only across builds | The retry of a `--sap` route that the earlier build took is refused, and a new command cannot use `--sap` with an old controller (`sap-retry-refused-across-an-upgrade`). Other retries across the upgrade held, and so did an old command with a new controller. The console's line was only read. |
| 403e11e | broken | It made two bugs. A receiver that has followed a near offset does not go back to its route's own without an announcement (`foreign-never-returns-to-its-own-offset`). One announcement can move a route whose sender is early, though it plays well (`announcement-moves-a-playing-foreign-route`). Four changes of latency held, on show time and with a sender's own clock: only what a shorter latency must skip was lost. |
| 5976533 | broken, in a narrow case | 44.1 kHz was silent after 0.38 s, and 64 kHz after 0.54 s. Bursts of 85 ms, catching up at 5% and 6%, and a stall of 1 s made up at twice the pace all played on. A sender that begins by gaining 0.5 s at twice the pace loses 0.5 s more than before. One that makes up 300 ms at 4% is taken for 50 kHz and is silent for 4 s, which the documents do not say (`catching-up-at-4-percent-is-silenced`). |
| decfef6 | held | 30 plain patches, and five that waited a second for their stream and then lost their power: 4,811 packets were missed, and just those were reported. Those power cuts came tens of milliseconds after the start, so only the simulator tried the narrow window: seed 91700130, which the commit takes off the list of failures, passes. |

None of these commits loosens an existing test or changes the checker.
The earlier build's store and disks opened, with their own and foreign routes.

## Keys, removals and spares, built at c2a791f

All on real processes, most in lockstep, except the nights for the checker.

| Commit | Verdict | What was tried |
|---|---|---|
| 09206f3, keys | held | Changes of keys with a lost disk, a spare, an absent node, `key retire` and a lost store. A retirement outlived the store and a restart of the boxes; the earlier build forgot it. The old case with a recording passes. On native nodes, two changes and three restarts worked with an earlier controller and with earlier boxes. Stores and disks opened in both directions. The changed function in `old_keys_test` only reports one more field. |
| 6030a4b, the removal of a receiver | broken | **New:** after a lost or older store, a removal that was acknowledged takes its room on the trunk again for good, and patches are refused. **Missed:** another box that has the node's name answers for it, so the removal is acknowledged while it plays. And after a lost store, a retry makes the next restart give the room away. Held: a cut receiver, a restart, the removal of a switch with its receiver, and removing, adding and removing again. |
| 5e838a5, `box` lines | held | 17 applies: a box that does not exist, another node's box, a grandmaster, renames, a replacement, and just after a restart on a kept, empty or older store. No running box lost its place. Exports with an ignored line applied. The checker is stricter: a planted loss of a first box's place is caught as before, and that of a spare, which the earlier build passed, is caught now. |
| 6c2e818, `box replace` | broken | **New:** with `--emergency` and one network down it stays `pending`, where it was `unprotected`. **New:** a restart of the controller can acknowledge a spare whose route has never arrived on blue. **Missed:** it still waits for a foreign sender that is off. Held: a sender out of reach, and a spare with its own blue cable cut stays `pending`. A spare's unreadable input was not tried. The seed that left `request-stays-pending` was not rerun. |

## The fixes to the clocks, at `c2a791f` and `b159c0e`

The first build was `c2a791f`. `016679a` and `927bea2` came later, and were tried at `b159c0e`. "Before" is `d2aa8af`.

| Commit | Verdict | What was tried |
|---|---|---|
| `c47d567` | held | Its old case fails before and passes now. 120 fresh swarm nights with `--voters`. In the sim only. |
| `d63a489` | broken | In a stock election, a device that takes the time of an island that was told to `found` falls silent, though its sender is on the old time and its packets are prompt. 3 of 3 nights in lockstep, and none of 3 before. 500 random nights with two times broke nothing in the sim. |
| `52a2391`, `0e2ee59`, `298c0cb` | held | 500 random power-ups under bad stamps or jitter, in the sim: `align` broke on 3 before and on none now, `election` on 7 and 6 (one of them new), and `play` on 11 in both. The new test's night breaks `align` on 13 seeds of 120 before, and on none now. |
| `a4c6667` | held | 770 nights in the sim with delays that are even or that pass, some with deaths and takeovers: no false lock, and no early loss of one. The worst spread was 968 ns. Stated bounds still fall short while a delay passes, as the limits say. Two such nights held in lockstep. |
| `72b409c` | held | Native nodes on virtual cables: the backup deposed the leader before, and does not now. |
| `016679a` | broken | In a stock election behind transparent switches, a grandmaster that returns with 60 µs of jitter now leads with a guess, and outputs fire up to 160 µs apart. In lockstep 2 nights of 4, and none before. In the sim 29 of 30, and none before. Its black-box test also fails, since `9a4089d` refuses the same order first in other words. Of 600 random nights of restarts, orders and bad stamps, one more broke a promise (`align`, by 21 µs). |
| `927bea2` | held | The checker is laxer: in a stock election it passes one short spell of two leaders, whichever is the better. Its test plants a long, a second and a late one, and one under the show's election. Each was caught. |
| `4dcd4b7` | only read | Format. |

**The two cases that were replaced.** `late-output-echoes-while-adrift` and `even-delay-costs-the-lock-early` both still fail, on the promise that the README names. The rate of the second was not measured again.
Their old nights fail before and pass now, and each is in a test that passes. The even delay's test has 40 seeds where the case had 200. Three of those 40 fail before, and all 200 pass now.

**Plain nights, in the sim.** The club (10 seeds) and Stenholt (2 seeds, narrow) lock within 1.1 s and stay locked. A dead leader is replaced within 80 ms, with no gap, and so it is for the club in lockstep.
At `b159c0e` the club's nights and one death at Stenholt were run again, with the same result. 360 fresh swarm nights in six modes held at `c2a791f`.

**Older builds.** Disks and a store from before open. Native nodes of both builds share time and begin to play, either way round, and replace a dead leader. The rig cannot mix the two, as its shared memory has changed,
so locks under a delay were not tried on mixed builds.

## Elections, saved gaps and two changes to the checker, tried at cdfdfe5

On separate processes unless the sim is named. "Before" is d2aa8af.

| Commit | Verdict | What was tried |
|---|---|---|
| 016679a, a grandmaster with a near guess leads | broken | Under AES67 with transparent switches, the only grandmaster restarts while its cables have 20 µs of jitter. It now leads after a second, before it knows the rate, and outputs fire 21 to 22 µs apart: 4 nights of 4, and none before. In the sim it is about two nights in three, and none behind boundary switches. |
| 016679a, a take-over waits | held on native nodes; broken in a near case in the rig | Eight orders for native grandmasters that had just restarted were acknowledged only when they could be obeyed, and were obeyed. Before, four of four lapsed. In the rig, an order for one that restarts while cut off is obeyed when it returns, and undoes a later order for another. Its black-box test failed at this commit, since another commit had added the same refusal in other words. |
| 016679a, the stock handover | held, in the sim | The best grandmaster came back alone, with a device off, and with the others. Under AES67 the last of those no longer costs the lock a second time. Of 500 drawn nights of restarts and noise, `status` broke in 8 (before, 9), `election` in 2 (1) and `align` in 7 (1). 60 swarm nights with `--stock` held. On native nodes the best one took the lead back. |
| 016679a, a lone voter | held, in the sim | 80 swarm nights with `--voters`. One broke `status` (seed 73320048), and did so before too. |
| 016679a, listening under AES67 | only read | Only plain power-ups were run. No other maker's clock was tried. |
| 0fbd2ce, gaps saved at once | mends its case; broken beside it | After a power cut in an outage, with the controller off or unanswering, the show log lacks 50 packets where it lacked 220, and counts no more than the evidence. Each build opened the other's store and disks, and logged the saved gaps. But each save also sends a status. With no controller since power-up, 40 amplifiers behind a 100M trunk that lose their sender cost another route about 280 packets, where they cost 3. |
| 927bea2, a stock hand-back | laxer than it need be | Still caught: two leaders for 2.6 s, a second overlap, and a late one. No longer caught: a worse grandmaster, an amplifier or a switch that leads beside the successor for up to 2 s, though the lead never moves. |
| 5e838a5, a spare that loses its place | held: stricter | In the sim, two nights in which a spare that was away lost its place to no box are caught, and passed before. Seven honest nights with spares, a rename and a removal pass. One honest night is now blamed, also on separate processes: a file that swaps a spare with another node's first box. A swap of two first boxes was blamed before too. |

**Changed tests** (read). 0fbd2ce enabled a test with the same body, and its open case now has a longer outage. 016679a gave the open case `stock-election-is-slow` other seeds, as the old ones are mended.
No message changed its layout, and no night had both builds.

## Links, queues and ports, built at a6358d9

"Before" is d2aa8af. It has none of the six bugs below.

| Commit | Verdict | What was tried |
|---|---|---|
| 658eb38 room for headers | held | 118 show files from the tree, the documents and old bugs pass `plan`, as before. A native device starts from each of the six shows with no warning about room. The file that first showed the bug is now refused. Disks from before, with a link that is now too full, start with a warning and play; once a route has been removed there, a recall that would bring it back is not acknowledged. |
| c2a791f tables behind audio | broken | The two first scripts pass, and so do floods of video and of unmarked junk on modelled switches. But on kernel queues with the priorities that we ask of a venue, a flood of video makes a scene late at all four amplifiers, and a swap takes 1 s in place of 20 ms. A flood of audio downwards splits a scene, and `check` says that `ack` broke. In a crowded plant, which Stenholt is, a flood of audio upwards leaves devices that play whole unheard, and no patch is answered until it ends. |
| c2a791f admission of bursts | broken | It refuses a second picture that a slow trunk has already paced, and that plays whole. |
| c2a791f the new field | held | A crowded plant on the rig was changed over node by node between this build and 9c3f1d7, both ways. Native nodes took a patch with a controller, a sender or a receiver from before. A rig from before cannot use `--upgrade-to` with this build, nor with 4c70a0c: the nodes abort. |
| cbe1178 the bulk rank | broken | It does what it says, but no real switch has that rank. So a rehearsal passes the flood of video that makes scenes late on real queues. |
| 8d34a62 catching up | broken | The first script passes. 48 cases in the sim were compared with before. With one pause and no long delay it never lost more. Two pauses of 0.6 s, a second apart, at 1 s of latency lose 1,130 packets, where none were lost in six runs of seven before. The like at 100 ms breaks `play` in the sim. |
| 8d34a62 source ports | broken | The first script passes, and a sender plays with every port from 61000 taken. But NMOS still gives its `source_port` as 5004. |
| a656f23 PTP's two ports | held | Blocking 319 or 320 fails the test. An older tester or responder gives the same verdict on an open network. |
| 72b409c coarse stamps | held | The first script passes. The change to an existing test only adds an argument, whose default is the old value. |
| 51e232a neighbours | only read | The setting is the whole machine's, so it was not tried. |

Edits and a scene held on the rig in the club, the venue, the in-ears, the towers and the example of shows.md, and on native nodes in the club, the venue and that example.
The in-ears and that example were given a controller. Stenholt, and two of the ten sites, played and took patches in the sim only.
The in-ears and the towers failed on native nodes with this build and with the one before, on an overloaded host, so they are not shown either way. So did the club, until the load fell.
No commit here changes the checker.

## b159c0e: which show wins, a restart under a swap, the store's file, and recovered applies

All ran as separate processes, on native nodes or in lockstep, but for the changed test. The eight scripts that first showed these bugs now pass. "The earlier build" is d2aa8af.

| Commit | Verdict | What was tried |
|---|---|---|
| 62e9f46 | broken, in a near case | A fresh plant kept its show and routes when two old disks came last, and when they came first to a kept or an empty store. The box with no place fell silent. But a spare from the earlier plant takes the place of a box that is merely off, and shuts that box out (2 of 2; the earlier build does it too). A box of the earlier build that has no place plays on if both shows are first versions. |
| 655304f | broken | A show that was renamed twice came back to an empty store. Two new bugs. One rack from another show of the same name, with its own `id`, replaces the plant's show if it is heard first after a lost store, and an acknowledged route is lost (2 of 2). And a rack with an empty disk that is served before the others come stays in the file's show, silent, and holds up applies until it restarts (2 of 2). |
| a4e5b72 | broken, in a near case | Six receivers restarted twice under pending swaps, with further swaps, removals and a lost store. Power was cut just after an acknowledged swap four times, and the old route never came back. But if a pending route on another output is removed while the receiver is off, the old route under the swap is dropped (3 of 3; the earlier build drops it too). |
| 122f1de | held | Stops by SIGTERM and SIGINT emptied the journal, also after a kill. The file alone had the whole log. A second controller that was started and stopped on the same file did no harm. A full disk was not tried. |
| 0a84fba | held | A cue fired and was partly overtaken, and was withdrawn after one or two lost stores, with a receiver unheard or restarted. In seven runs the withdrawal was refused or superseded, and never acknowledged. |
| 6c9cd4f | broken, mildly | Applies to and from equal latencies outlasted kept and lost stores. But a file with equal latencies is now read differently, so the retry of its apply is refused across an upgrade from the earlier build (3 of 3; new). |
| b11a4ea | held | With bad syntax, a wrong key, an empty file and no file, the controller started and took patches, and it took an apply. A typo that leaves a valid file, in the controller's name or the show's, still keeps it from working, with a clear message. |
| 37912bf | held | An apply that the earlier build took kept its word after an upgrade, but for the case under 6c9cd4f. The earlier build's store and disks opened, and a plant of mixed builds played. A retry from 1477d47 was not tried. |
| 9a4089d | held | A take-over was refused for a device, a controller and an unknown name, and taken by a grandmaster. The same check stands twice in `post_order`, and the second is never reached. |
| 12d1919 | held | It is as strict as before: the old checks all stand for the empty disk, and it now checks what is played. It failed on each of three planted faults: the old route not restored, never kept, and gaps not reported. |
| 0e27889 | held | Read, and its first script was run again. Nothing more. |
| a6358d9 | held | Six receivers missed an apply, and the store was lost. Each then took another request: a recall, a swap, a route over part of the apply's, a removal, a delay, an armed removal. Each request stood, the apply was made on the other outputs, and the sound matched the list. |

## At f88ac89

| Commit | Verdict | What was tried |
|---|---|---|
| a7cdb24, a removal ends when the machine shows it | held | On real interfaces, at c193943: its own test, and five killed receivers at once, all acknowledged. Three others stayed `pending`: one behind a firewall that rejects all that comes in, one killed with a cable down, and one whose reports were dropped and that was restarted six times. A store and a disk of d2aa8af opened, and old and new nodes played together. A killed receiver of the old build stays `pending`. |
| adc2d22, the pace of control traffic | broken | All behind a 100M trunk, with no fault, in the sim and on real processes. It made `paced-tables-split-a-scene`. It brought back `apply-starves-a-slow-trunk` and `long-tables-starve-a-slow-trunk`, which d2aa8af has and the first version of the fix did not. All three hold on a 1G trunk. Scenes with short tables held for 100 and 200 amplifiers, where d2aa8af loses sound. |
| 4ea204c, a thawed sender | broken | A short pause soon after a long one loses 957 packets, where d2aa8af loses 51: `short-pause-after-a-long-one`. The long pause alone loses 51. |
| e9a4848, an old spare | only read | Its test passes. |
| 154e0a8, the doubt of a file | only read | Its test passes. |
| 8aa6d59, a cue's swap | held | Six sim nights with two armed swaps and an apply that removes the first's stream, with a lost store, restarts, a withdrawal and other edits. No promise broke. If the swaps are separate requests, the output is still left silent and both are `superseded`, which are the words that d2aa8af gives. |
| 7e59688, an old store and an apply | held | 200 fresh nights with `--edits --stores --names --copies` at c193943, of which one failed. In 770100198 an acknowledged request later failed. That was not traced, and the night passes at f88ac89. |
| 43687ee, a frozen route, and the checker | held | Freezes at eight times around a route's first wait. With the route's start moved 50, 100 and 200 ms later in the evidence, the old and the new checker broke `gaps` alike. With no start at all, the new one broke it too. |
| a4fb868, two allowances | held | By reading, it only narrows them. Its tests plant a violation of each, and both are caught. |
| 1d920f6, no lead with a guess | held | 80 fresh nights with `--stock --voters --sick-leaders` broke `align` in none. Three broke `election` (770200002, 770200032, 770200074), and one `play` (770200061). The first and the last fail at d2aa8af too, and the second already failed before this commit. It drops two swarm tests, whose seeds are now in `stock-election-is-slow`. |
| 33792ed, an island's time and a waiting take-over | held | Eight sim nights with a take-over just after a restart, under the show's election. Only the two nights of `take-over-lapses-after-a-handover` lapsed. The part about an island was only read. |

## NMOS, foreign senders, an apply's latency and second nights, built at c193943, f88ac89 and 8b91ec4

All on real processes, unless it says otherwise. Each find showed at least four times, and not without its trigger or not on an earlier build.

| Commit | Verdict | What was tried |
|---|---|---|
| 4d41008 | broken | It made one bug: a scheduled disabling leaves the right channel playing if the crew removes the left in its last second (`nmos-disabling-leaves-a-channel`). It misses one: an immediate salvo that patches the second output of a split route and then disables the first receiver silences both (`nmos-salvo-removes-its-own-patch`). What held: that salvo in the other order and scheduled, both receivers disabled together, and four split routes disabled and enabled again with their delays. |
| d9222d5 | broken | It made one bug. A receiver that restarts, or is patched, after a sender has moved to an announced offset 150 ms on stays 150 ms behind the others, with no alarm (`late-receiver-keeps-a-near-offset`). Its page gives that as a cost, but not that receivers then part. A receiver that heard the leap follows it. |
| 8d1587b | only read | The limit for 50 kHz goes from 2.5 s to 130 s, so that test is less strict. The old limit is kept as an open bug's case, and the other rates' limits are unchanged. The 45 unit tests of foreign senders pass. |
| f40531c, fe2efe7 | only read | Their unit tests pass. No upgrade was tried. |
| cdfdfe5 | broken, in a narrow case | It made one bug: `show apply --latency-ms` refuses a file that is valid only with that option (`apply-refuses-a-file-that-needs-its-latency-option`). A wall-clock rehearsal's apply with the option leaves the next night at the written latency. An id that was used at once is refused with `--at +1h`. |
| 22e2614 | broken | The checker now believes the latency on any one disk. It blames a good night if that disk is from an earlier plant, or from a wall-clock rehearsal after a lost store (`check-takes-a-latency-from-an-old-disk`). A planted latency is still caught, with the store kept and lost. The change for etcd only makes it stricter, and was only read. |
| 895131b | only read | Its two tests pass in a browser, and so does the one for an apply behind a lost patch. By the code, an apply may again overtake a patch that got 503. That was not tried. |
| cc178c5 | held | Two renames, the refusal and the `id` that it gives, exports applied again, and a lost store with the last file and with the first. |
| 8b91ec4 | held | A restart under a pending swap, with a delay, a second swap, the same swap again, and another output's removal before and during it. If one request holds the swap and another output's route, removing that route supersedes it, and the old route is lost at a restart. That is `outgoing-route-has-one-copy`, and was so before. |
| 3357eb1, 47e7d71 | only read | Their unit tests pass. |

No store or disk of the earlier build was opened, and no mixed builds were run.

## Tried at `f42a416`

| Commit | Verdict | What was tried |
|---|---|---|
| `c5f88d2` | broken | About 30 nights behind a 100M trunk, three of them on real processes. Applies, a lost store and scenes for devices behind the trunk held, and so did the latency option. [A controller behind the trunk](bugs/bug-controllers-own-trunk-is-not-paced.md) still starves it. [A scene on fast links](bugs/bug-scene-waits-behind-a-slow-trunks-tables.md) waits behind the paced tables. |
| `97e08c6` | held | 16 nights in the sim: removals of a spare, of two receivers and of one that had been added again, with cuts and with kept, empty and older stores, and replacements with one leg cut. Removing a receiver that had been removed and added again takes 3.5 s, and not 30 ms. |
| `fd60c77` | broken | The old test was wrong, as it expected a newcomer that gives up to pass. The test and the checker are stricter than just before, and the seven forgeries pass. But [any fault during the overlap](bugs/bug-check-forgets-a-second-leader-at-a-fault.md) hides that newcomer, which was caught before hand-backs were allowed. |
| `4bce762` | broken | The false alarm was real. But the checker is less strict than just before: [a later silence at the spare](bugs/bug-check-owes-swapped-boxes-nothing.md) no longer breaks `play`, as it did not before the fix for `box` lines. Wrong content and an unreported gap are still caught. |
| `cc178c5` | held | The rename test was not wrong: the product now refuses what it took. The test keeps every check after the lost store, adds the refusal, and passes. A lost store after a second rename with no `id`, which an earlier build let through, is not tested any more. |
| `1d920f6` | held | The two seed tests were right, and both seeds still break `election` (4.84 s and 3.13 s). The suite is weaker by those two, and the README says so. Their open case stops at the first seed that fails, so nothing would notice if they broke another promise. |
| `a6358d9` | only read | The old test demanded that the whole apply be dropped, which was the bug. The new one checks the table, so it still catches an apply that undoes a later edit. |
| `f88ac89` | held | The assertions are the same, and the test passes. The old place was wrong whenever the third run had under six packets, as the forged gap then lay outside it. |
| `5441b8e` | held | Stricter. The old test took `unavailable` for the retry of an acknowledged change. The new one demands `acknowledged`, and passes. It does not compare the sample with the first try's. |
| `e044a78` | only read | It disables `IsFollowedByALateAnnouncementThoughItsNewOffsetOnlyMakesItEarly`, which was right. That bug is listed as open again. |
| `539356c` | only read | Its two tests pass. No new attack was tried. |

Stores and disks of the earlier build, and mixed builds, were not tried.
