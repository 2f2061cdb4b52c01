# The fixes of the third check, tried by others

Each group of fixes went to a tester who had not written it, for about half an hour on real processes. A verdict is of the commit that its heading names.
A name in backticks is what the tester called a find. Each was then mended, and is on a bug's page, or is in [the known issues](../docs/reference/known-issues.md).

## Fixes to quorums, keys and joins, tried at f89a450

Real processes (lockstep, or native nodes on bridges) unless it says sim.

| Commit | Verdict | What was tried |
|---|---|---|
| b401b9c, a file's voters and first nights | **held**, with a find beside it | Lockstep: a first night without a device, then a switch, then the leader; an island on an earlier file that is then cut off; 3 random first nights. Sim: 933 random nights, no false lock. But such an island says `holdover` and can echo by 1.9 ms unmarked: `file-island-echoes-in-holdover`. |
| 4a3203c, added seats | **held** | Lockstep: the first voter gone, every clock's disk lost and the controller restarted; a split with one half's disks lost; 3 random nights. Sim: 774 nights with empty or older disks and stores. One had two locks, and fits the known issue (a half on older disks, with no controller). |
| 6dd5316, a replaced box | **held**; the checker has one narrow blind spot | Lockstep: the old box says `no-show-time` at once, and is not blamed. See below for the checker. |
| 7962868, elections | **held** (lightly tried) | 158 sim and 3 lockstep nights of bad stamps with other faults. Three sim nights behind transparent switches broke `status` or `align`. One repeated in lockstep: 2.4 s of holdover after a stock leader took the lead back. None was traced to this commit. |
| 36280ae, old keys | **broken** | Native: five missed changes are right. A returning box is still silent if the grandmaster has lost its disk (one missed change) or has a new key file, or if the box's own file is later than the oldest generation. By reading, the last is new with this commit. `returning-box-shares-no-key` |
| 93342af, PTP joins | **broken** | Native: both scripts of the first find now pass. If the zone whose trunk blinks holds the quorum, it never repeats the join, and all other clocks have no source (25 s watched). `ptp-join-lost-where-the-quorum-is` |
| e572c6e, founding under AES67 | **broken** behind transparent switches | The first find's script passes. If the main grandmaster comes on 5 s late, or restarts at 7 s, the plant is silent for 14 to 16 s. `aes67-late-grandmaster-holds-up-founding`. No false lock in 159 sim nights. |

### The checker's change in 6dd5316

Violations were planted in the evidence of six lockstep nights, and judged with and without the new line: wrong samples, missing samples, a locked clock that drifts, and a lock that never comes.

- All are still caught before the replacement, after the place is given back, and on the spare. A false `locked` on the replaced box still breaks `time`.
- On a replaced box that has not heard and plays on, wrong samples break `play`, missing ones `gaps`, and drift `time` and `align`. Its lock and its sound are no longer owed, as intended.
- **Missed now:** an acknowledged apply that gives the place to a box that does not exist silences the node, and every promise is `held`. The product can do this: `renamed-box-loses-its-place`.
- Missed with and without the line: a replaced box that is in reach and plays on (D50).

## Fixes to the connectors, tried on real processes at 241ea39

The 24 scripts that first showed these bugs and were run again all pass. The recording's was replaced by a check of both files.
"Broken" means that a near case still fails, or that the fix made a new fault. Each name is a find with a script and a control.

| Commit | Verdict | What was tried |
|---|---|---|
| 088bbed | **broken** (salvos, `/active`); leases and standbys held | A salvo that shortens a route ignores the disable beside it (`nmos-salvo-ignores-a-disable`). The new wait drops an overdue disable (`nmos-overdue-disable-is-dropped`). After a restart `/active` names what an absent receiver lacks (`nmos-active-names-what-an-absent-receiver-lacks`). The standby and the thawed leader were tried only with the first scripts. |
| 241ea39 | **broken** (unmute, one exit code); spells of leadership held | 121 rounds of 8 scheduled or cancelled activations, with etcd or the leader paused and the leader or receiver off: none wrong. Two more rounds lost their controllers, cause unknown, and did not repeat with the same seeds. Unmuting after a crew's patch plays the old stream (`nmos-unmute-plays-the-stream-before-last`). 12 forms of change exit 1, but `--sap` exits 2 (`cli-sap-exits-2-when-only-unavailable`). |
| 3096ce5 | **broken** | Of 19 pairs of changes with etcd paused, the first won in 3. In both that were traced the second had been dropped, and the notice overwritten (`console-drops-a-correction-unseen`). Undo still removes a colleague's route if the request is held (`console-undo-after-a-held-request`). |
| 4eb57b7 | **held** | 4.6 GB in two files, whose headers add up to the CSV (a simulated night). A killed native device's header was within 1 s, twice. A second rehearsal leaves no old part. |
| 7d0b40e | verdicts and proof **held**; merge **broken** in a narrow case | One picture a second cut off, a receiver that goes deaf later, a gap between two edits, a controller's restart: all judged rightly. 16 foreign streams were acknowledged within 50 ms. Random sizes, duplicates and bursts lost nothing under loss in turns. Uneven packets that are also reordered do (`foreign-uneven-packets-lost-when-reordered`). |
| 422c28e | **broken** (a new fault) | 44.1 kHz falls silent. So, for 1 s, does an honest sender that catches up at 5% with every packet in time (`foreign-catching-up-is-silenced`). Bursts of 120 ms, one stall, and a growing delay on one leg cost nothing. |
| dd46fed | **held**, with one narrow remainder | Boot, connecting a card and an apply gave no false gap. A stall, a change of period and a kill were each reported, and the alarm cleared after the stall. A stream added after the server has died is zeros and Protected (`stream-added-after-jack-died-is-protected`). |

## Verdicts on the fixes of last words

Tried at d769a85, on real processes in lockstep. The four scripts that first showed the bugs of dd6ce1f, 4730fa4, 8e5d980 and 55e3353 now pass.
Six random nights against an exact model (four on SQLite, two on etcd) found only `unprotected-apply-becomes-superseded`, which is older.

| Commit | Verdict | What was tried |
|---|---|---|
| be36cbc | **Held; adds one small bug** | 33 patches and scene requests with random devices away: 22 words survived a late copy on an empty or older store that heard the others, and 11 that waited all ended. But its new "another request has that id" is not kept, and a late copy plays with no store lost: `id-in-use-refusal-plays-later`. |
| 12f6a5f | **Held for a standby; broken for a restart** | One sample in 9 of 9 takeovers on etcd, and in bursts with no fault. If the only controller restarts, the second scene splits by up to 380 ms, as it did before: `restarted-controller-splits-a-scene`. |
| dd6ce1f | **Held in plain retries; broken after a lost store** | Odd ids, empty changes and a lost store with the receiver heard all held. With it unheard, the retry exits 2 and the change fires: `relative-retry-refused-while-unheard`. A refused relative command is judged afresh under its id, and another offset passes for a retry. |
| 4730fa4 | **Held** | A refused replacement stayed refused, and a granted one acknowledged, through a lost store. |
| 8e5d980 | **Held for pauses; broken for a slow controller link** | 18 pauses of 4 or 15 s, and 20 cues at a receiver with slow reports, held. With 800 ms on the controller's own links the cue still wins: `slow-link-lets-a-fired-cue-win`. |
| 55e3353 | **Held** | 32 recalls with receivers away and an empty, older or kept store. Each reply's sample and late marks were checked against the recorded sound. |
| 8e1440f | **Read; held in three runs** | A receiver was removed under a recall: on an older store, heard and unheard, and with the store kept. No word changed. I could not show that these reached the new branch. |
| 66bf811 | **Only read; hides nothing new** | `Door::record` already left out a request whose refusal is a repeat. This closes the one other path, the flush at a scene's save. The reply is still recorded. |

**Pending in plain use.** With one of five devices off, a refused apply and a mistyped `box replace` were answered. In a show of three devices and two grandmasters,
a mistyped `box replace` or scene name waits for the dead box itself. The reply gives the reason, and all ended once the box was replaced. That is as documented.

**The changed tests** (read, not run).
- `OtherDevicesKeepARefusalWhoseRackHasJustBeenCutOff` and the `ALateRecallQueuedForUnheardRacks` fixture are as strict: only the first word changed, as it had to. The fixture also checks the switch now.
- `ALateRecallDoesNotRunThoughMostKeepers...` is as strict: it brings a keeper back only if the word is pending.
- `ARefusedPatchDoesNotPlayWhenOnlyDevicesThatMissedItsRefusalAreHeard` now always leaves at its `if (... == pending) return;`, having asserted nothing. It would still catch the old bug, but should assert `pending` or go on.

**A gap in the evidence** (read, from be36cbc). A refusal that waits through a change of leader gets no `request` record, since `Door::refusing_` dies with the process and the next takes a retry for a repeat. The checker could not judge it. [Mended since](bugs/bug-waiting-refusal-has-no-record.md).

## Fixes to applies, replacements, keys, gaps and renumbering, tried at 0866c80

Real processes (lockstep, or native nodes on bridges) unless it says sim. The five scripts that first showed these bugs now pass.

| Commit | Verdict | What was tried |
|---|---|---|
| 5858f3c, old files and boxes (as d77ac1e left it) | **broken** in one case | Native: old exports are right after two replacements, a lost store, and a return to an earlier box. A first start with every disk full plays. But two boxes that a file has swapped cannot be swapped back: `swapped-boxes-cannot-be-swapped-back`. A store lost during the first hand-out was only read. |
| 43904e1, a failing disk | **held** | Native: one full disk and all full, then freed; a damaged and an overwritten disk; replacing the box whose disk is full. Each apply was pending only while a disk failed, and then completed. |
| d600e75, spares and armed swaps | **held** | Native: 8 replacements. Lockstep: an idle swap needs consent for its stream or its output, also with the receiver off and the controller restarted; other applies need none. See the notes. |
| 4fa2d9a, a file's routes and queued saves | **broken** three ways | With a lost store and an armed change: `fired-cue-drops-a-recovered-apply`, `recovered-apply-overwrites-a-later-cue`. With a save on an old show: `old-store-acknowledges-half-a-scene`. With nothing armed, 23 random nights of 1 to 4 applies and lost stores gave the absent receiver the file's routes (3 lost a pending crew edit, as L22 allows). 10 nights of the exact model showed nothing new. |
| 832eff0, a dead stream | **held** | 7 lockstep nights of about 70 edits and 16 cues beside a dead sender, at 4 to 50 ms: no silence or jump, and every cue on its sample. 6 nights of 200 edits on two outputs: no silence; cues that queued behind them switched late. |
| c62c924, new keys | **held** (lightly tried) | Lockstep, twice: a removal, an empty store with the old file, one node off, and a change of keys. The removed box got none, and the absent one got them on its return. The 150 ms window was only read. |
| 6df6d86, saving gaps | **held** | Lockstep, no controller: 5 outages of 30 ms, each with a power cut 160 ms later. All 150 packets reached the show log, once. |
| 8d1f7d1, a route at a renumbering | **held** (lightly tried) | 4 lockstep and 36 sim blackouts, with an edit every 9 ms as the two times meet: no promise broke. It was not confirmed that a route began inside the window. |
| d374cbb, a late leg | **held** | Lockstep: 16 late legs while the other lost bursts of 30, half of them 1.9 ms behind. The last gap always ended within 37 ms. |

### Notes on `box replace`

- It stays `pending` (exit 1) while the sender of any of the node's routes is off, though the spare has the place. If the crew then removes that route, it ends as `superseded` (exit 1), and the spare still has the place.
- Replacing a sender is acknowledged though the spare cannot read its WAV, and all its routes are silent. Seen once.

## Fixes to the clocks and to alignment, tried at 011ea37

"Before" is ede905e unless another commit is named. Native nodes have only software stamps here and never lock, so locks were judged in the rig and the sim.

| Commit | Verdict | What was tried |
|---|---|---|
| 7e6ec83, PI servo | **held** (lightly tried) | Sim: 60 harsh random nights, no bound short. 48 nights of heat, a takeover and a cut: locked within 0.4 points of before. With `delay_filter = "none"` all 12 break `status`, as before. Native: of 3 quiet nights one lost 32 packets, on a loaded host (not traced, not repeated). |
| ce9104e, mean of two paths | **held** (no night aimed at it) | Read. Sim: 120 random nights, with no false lock, and none of 62,181 bounds short. |
| af0fcbf, kernel allowance | **held** | Real kernel stamps: 3 quiet nights of the club lock as before (95%, in about 1 s). 8 nights with opposite delays of 500 to 1,350 ns gave no false lock (914 ns at worst). Only on a loaded host: one whose load changes after power-up was not tried. |
| af0fcbf and e714649, `lucky` | **held** (lightly tried) | Native: 3 quiet nights, one behind each kind of switch, played whole. Sim: 24 nights with faults lock as before. |
| af0fcbf, opposite delays | **held** as far as it claims | Sim: the old case's night broke `time` in 31 of 100 before, and in 0 now. The slower night breaks 2 of 150, as Known issues says. Error bounds still fall short in these nights (485 claims in 100 nights, 2,559 before). |
| 87f5c44, late echo | **broken** in part | Lockstep: its own night holds. The 51 ms echo still lasts if the sender loses its timing when already on the new time, or the grandmasters are off: `late-output-echoes-while-adrift`. Sim: a sender on the old time is still played, also in a stock election and with a grace. Room for the new element was only read. |
| 5ab1654, ends of a course | **held** (sim only) | 120 random nights, half of them with two times that meet. The one failure was e9f63e6's. |
| e9f63e6, gentle slew | **broken**: a regression | After a plain blackout with two survivors, neighbours fire up to 60 µs apart for 0.3 s. Sim: 7 of 100 nights, and 0 at its parent. Lockstep: 6 of about 120, and 0 of 65. `gentle-slew-parts-outputs-when-times-meet` |

### The two leads

- 77400233 breaks alike before these changes. It shrinks to a poor grandmaster that is reached late, and a like night repeats in lockstep: `first-sound-skips-the-agreement`.
- 77400118 held before, and breaks now by 40 µs. It still needs 22 events, and held in its one lockstep night. Not traced or bisected.

### The changed tests

- `Alarms.AnOutputThatCannotMoveToItsPlace...` (read, not run) is **as strict**. All four assertions are unchanged, and a second, healthy route keeps the comparison of failing routes meaningful. Its old night now rightly falls silent. The test that took that night over asks only for `align`, and not what the alarms say of the silence.
- `opposite-delays-pass-as-wander` is **as strict**: the same check, on a slower and harder night, with 600 seeds for 60. Its night breaks at seeds 7 and 17. The old night is now a plant test, and the code before breaks 3 of that test's 12 seeds (run through the command).

## The fixes to the operator's tools, tested at 228ac73

All on separate processes. The ten scripts that first showed the bugs now pass.

| Commit | Verdict | What was tried |
|---|---|---|
| facbd4e, card inputs | held | 32 random applies on JACK (resize, add, drop, reorder, rename) and 16 kills of the box, some with a lost disk, a lost store or a newer file. No channel moved or shared an input. Both exports made no diff. |
| 039ba97, retired keys | **broken** (a regression) | The retirement held through kills of the controller, a second change, `--forget` and a wholly new key file. But a grandmaster with a fresh key file gives no time to a returning box whose key is not retired, while no controller runs. Find `fresh-key-file-shuts-out-a-returning-box`. |
| c8b4001, a rehearsal's store | held, with a gap | Exports after an apply and a replacement; wall clock to lockstep and back; a store with kernel stamps and a scene on native nodes. A rehearsal's `--latency-ms` still reaches real gear and the export. Find `latency-option-reaches-real-gear`. |
| e7e4366, a spare tomorrow | held, with a gap | Three nights, with a power cut, an emptied disk and an order. A spare on another node's cables is still forgotten. Find `rig-spare-on-other-cables`. |
| ed4be36, orders | held, with gaps | A frozen grandmaster, one that is off, a switch that is off, and retries under one id. A node whose socket holds another's spare still "takes" an order (the same find). A take-over retried into a booting grandmaster was acknowledged and lapsed in 2 of 3 runs. An older bug: find `take-over-does-nothing-on-kernel-stamps`. |
| 228ac73, output that fails | held | Six commands, each to a full device, a closed descriptor and a closed pipe: no abort, and exports exit with 2. Short listings (`status`, `route list --json`, `key status`) still exit with 0 when their output is lost. |
| fa56456, rolling upgrade | held | A whole upgrade from 1477d47 with two grandmasters, and one downgrade. A mixed cold start, each grandmaster killed, and old devices cut off for 12 s. One leader after each step, and gaps only while the sender was away. Kernel stamps only, so locks were not tested. |
| fbca4b1, unaware switches | held | 40 s in lockstep at 10 ms, with a frozen switch, a flood, a cut and a power cut. Outputs were within 2.5 µs (the sim: 4.3 µs), and none of 342 bounds fell short. |
| 011ea37, the checker | **broken** | It caught over 20 planted violations, among them wrong channels, delays and stale tables at a spare, with the old box running or cut off. It hides two kinds: finds `check-excuses-a-box-that-leaves-unasked` (`is_of_a_replaced_box`) and `check-excuses-a-route-with-a-kept-cue` (`first_table`). It still blames right sound after a lost disk: find `second-night-with-a-lost-disk-is-judged-broken`. A second night without one of the file's routes also prints a false "some route never played". |

## Fixes to room on links, fired cues, listings, connectors and the election, tried at bc81386

Real processes, in lockstep unless it says native. Of 16 earlier scripts, 15 now pass. `nmos-active-names-what-an-absent-receiver-lacks` exits 2, as it cannot read an error answer from `/active`.

| Commit | Verdict | What was tried |
|---|---|---|
| 8fac669, room on links | **broken** two ways | `added-receiver-is-not-in-doubt`, `removed-receiver-frees-a-trunk`. The doubt outlived an apply and a restart. 229 patches, removals, cues and withdrawals on a full trunk, among restarts and absent receivers, were accepted or refused as an exact model says. |
| 064c899, a cue before a blackout | **broken** two ways | `long-cue-list-replays-after-blackout` (over 16 cues), `withdrawal-forgets-a-restarted-receiver`. Held: 16 cues; a recall with one receiver off, with one heard late, and with a lost store; a cue that switched with the controller on. |
| d5ba8f3, lists and the export | **broken** in one case, and costs in plain use | Empty lists are 200, with `unheard`, in `added-receiver-is-not-in-doubt`. With no fault: `new-amp-makes-unknown-scenes-unavailable`. 149 exports after requests had the right number of routes, and no list was in doubt after a plain restart with a receiver off. |
| 6f641be, connectors | **held**, with a gap beside it | `nmos-denies-a-route-after-a-lost-store`. A pending scene save also makes `/active` 503. The console, foreign streams (native), JACK and salvos were read, and tried only with the earlier scripts. |
| a500b94, a stock election | **held**, at its stated cost | Jitter at the leader for 1.3, 2, 3 and 6 s, then the leader switched off: all locked to one successor within 1.3 s. After the two short bursts the better grandmaster had not led again 23 s later; an earlier build's did at 9 s. docs/design/timing.md still says that it takes the lead back after 5 s. |
| bc81386, an empty reply | **only read** | `any_of` is false for an empty list, so `front()` is not reached. No sanitizer was run. |

## The last fixes to routes, tested

On real processes, at 1e7d06e. Each trial ran once unless a count is given.

| Commit | Verdict | What was tried |
|---|---|---|
| b6dad00, seals | held | The earlier script. 150 patches and 150 other bodies under their ids kept their words after a lost store. The starting build opened disks with 230 sealed requests, and after a lost store answered 46 retries without playing any again. |
| 55e3569, reused ids | held | The earlier script, and those 150 refusals: all were refused again, and none played. |
| 755a931, unknown receivers and `unprotected` | held | The earlier script for the apply. 150 mistyped receivers beside an armed change, with one receiver off: the cue switched on one sample, and all stayed refused after a lost store. Refused withdrawals were only read. |
| 938f667, slow links | held for patches, **broken for applies** | A patch, a recall and a withdrawal just after a cue were right. So was a patch 1.5 s before a cue, after a restart (plain, cut off, slow) and after time went back 3 s. An apply just after a cue removes its route unasked, 5 of 5: `slow-link-lets-an-apply-cut-a-cue`. The build before was not tried. |
| 6a2713d, scenes after a restart | held in the rig | The earlier script. The wait for learned addresses, on real interfaces, was only read. |
| b3c6abe, relative times | held in sound and exit codes, **broken in its output** | The earlier script, an older store, and recalls with one or both receivers unheard all switched at the first time. With `--json` a refused retry has no `outcome`, 3 of 3: `relative-retry-has-no-outcome`. A waiting `scene recall` still takes a new time, and exits 1 though it is armed. |
| 2cadaa0, swapped boxes | held | The earlier script. By reading: a stale `box` line undoes a `box replace`, if that old box has since filled another node and the file gives that node a new box. |
| a1d4c29, recovered applies | held | Three earlier scripts. A cue before and a cue after an apply of four channels, with the receiver away and the store lost: plain, with a mistyped patch between, and with the receiver heard first. Both receivers ended alike each time. |
| 6f32efa, fired cues and doubt | held | The two earlier scripts, and reading. |
| 56615a4, the store keeps fired cues | held | The earlier script, and reading. Its changes to NMOS and to new receivers were only read. |

### The changed test

`ARefusedPatchDoesNotPlayWhenOnlyDevicesThatMissedItsRefusalAreHeard` (only read) is at least as strict as at ede905e. There it was disabled, and returned early on `pending`.
Now it runs, requires `pending` for 5 s more, and requires `refused` where it took anything but `acknowledged`.
Its name no longer fits: the rack is mended before the store is lost, so one device that is heard has the refusal.
It does not try losing the store while the word is still `pending`, and the old test asserted nothing about that either.

## Verdicts on the last fixes to time, keys and box lines

Tried at 1e7d06e and, for the last two rows and the finds, at 463058a.

| Commit | Verdict | What was tried |
|---|---|---|
| 37d2569, the island | broken, narrowly | Its own script holds in lockstep. If the island's leader is sent the show before a follower, that one echoes unmarked for 2.3 s: `island-forgets-its-rival` (lockstep 2 of 2). Of 191 sim nights, 2 had such an echo, and 9 others broke a promise: those looked at were a slow lock after the halves met, not traced. |
| 37d2569, the late grandmaster | held for one fault | Both of its scripts hold in lockstep, and 172 of 178 sim nights. The other 6 had a restart of the backup too, which gives up to 14.6 s of silence: `aes67-two-late-grandmasters-found-late`. |
| 95dbfef | held | Native nodes on three tiers of snooping bridges, with the trunk down for 1 s, and for 4 s with both grandmasters behind it. One leader again within 1.4 s. |
| bc3c96f | broken | Alone it did nothing for a real new key file, which has one generation; a302323 mends that. A recording does give a retired key to a box that has lost its disk: `recording-revives-a-retired-key`. With the disk kept, no way was found by reading. |
| b6e8947 | broken | The ignored line throws out a spare when the same file is applied again, and the checker passes that night. A file that also renames the node silences it at its second apply: `ignored-box-line-undoes-a-replacement` (native, 3 of 3). |
| 1b2f100 | only read | Nothing found. No night was aimed at it. |
| f8bab2e | only read | 994470c undid it. |
| 994470c | held | 211 sim nights of short blackouts, cuts and bad stamps on 24 nodes, and 3 lockstep nights of the earlier find. |
| a302323 (key files) | held, at its stated cost | Native: the earlier script, and one or two boxes of four with new files, all play. The recording after a lost disk works (2 of 2), and is now a known issue. |
| 38237cb (`order take-over`) | held | Native, kernel stamps: 12 of 12 orders moved the lead, two of them just after that grandmaster had restarted. No gap at either receiver. |
