# Promise check 10

Model-labelled. An independent record of `f7a7247f`. [The verdicts](verdicts.md) say what became of each find.

194 of 252 reached: 147 no breach; 26 broken, known; 17 broken, NEW; 4 broken, within a limit.

"Reached" means that at least one clause was exercised, and not all. A spot check is one assertion, with no load. Rows from the project's nights are mapped from the judges' sources and the drawn faults, so some (B2, B3, B6, D3, D4, D13, D16, D25, D32, D40, D44, D51, D92, D108) are covered only through a general judge. Known cases are mapped to the nearest promise.

| Source | What ran |
|---|---|
| Own load and checker | Installed nodes and 8 clients: 21,077 requests and 228 faults in 3 runs. Two had 2 controllers on 3 etcd members; one had SQLite, wiped 7 times. An exact model of each output against 5,785 listings and 545 readings of sound; racing `if_version` edits and applies; 1,200 retries; 37 million samples of an untouched route with a backup. No breach. No violation was planted in this checker. |
| Twin rounds | About 175 rounds with two like amplifiers, one away. 3 differed in delay: see the armed-swap find. |
| The project's promise check, with its own judges | Seeds 881001 to 881012 on the rig, venue 881020, day-native 881021, and the store and gear trials. Nothing beyond the limits. `day-sqlite known 881009` was not judged: its harness asks for a tidied file that the rig was not started with. No upgrade was tried. |
| 27 cases of known bugs | All still exit 1. |

The sound was checked and not kept.

| Promise | Result | From |
|---|---|---|
| S1 | broken, NEW | removing-the-old-stream-undoes-an-armed-swap. Otherwise: own load |
| S2 | no breach | rig nights |
| S3 | broken, NEW | same-file-again-undoes-a-label, reset-exports-the-file-and-not-the-show. Otherwise: own load |
| S4 | not reached |  |
| S5 | not reached |  |
| B1 | no breach | rig nights |
| B2 | no breach | rig nights |
| B3 | no breach | rig nights |
| B4 | broken, within a limit | L3 in nearly every night |
| B5 | no breach | rig nights |
| B6 | no breach | rig nights |
| B7 | no breach | rig nights |
| B8 | broken, within a limit | L10, clocks 881006 |
| B9 | no breach | rig nights |
| B10 | no breach | rig nights |
| B11 | no breach | rig nights |
| B12 | no breach | rig nights |
| B13 | no breach | rig nights |
| B14 | no breach | rig nights |
| B15 | no breach | rig nights |
| B16 | no breach | rig nights |
| D1 | broken, known | open/new-device-delay-misses-live-routes still exits 1. Otherwise: rig nights |
| D2 | no breach | own load |
| D3 | no breach | rig nights |
| D4 | no breach | rig nights |
| D5 | no breach | rig nights |
| D6 | no breach | rig nights |
| D7 | no breach | own load |
| D8 | no breach | rig nights |
| D9 | no breach | gear trials |
| D10 | no breach | venue night |
| D11 | no breach | rig nights |
| D12 | no breach | rig nights |
| D13 | no breach | rig nights |
| D14 | broken, within a limit | L17, clocks 881006 |
| D15 | no breach | venue night |
| D16 | no breach | rig nights |
| D17 | no breach | rig nights |
| D18 | not reached |  |
| D19 | no breach | rig nights |
| D20 | broken, NEW | removing-the-old-stream-undoes-an-armed-swap. Otherwise: own load |
| D21 | broken, NEW | removing-the-old-stream-undoes-an-armed-swap. Otherwise: rig nights |
| D22 | no breach | rig nights |
| D23 | broken, NEW | swap-on-backup-silences-the-output. Otherwise: rig nights |
| D24 | no breach | own load |
| D25 | no breach | rig nights |
| D26 | no breach | own load |
| D27 | no breach | own load |
| D28 | broken, NEW | show-keep-drops-a-saved-mute. Otherwise: own load |
| D29 | no breach | own load |
| D30 | broken, known | open/withdrawn-recall-fires-after-many-edits still exits 1. Otherwise: own load |
| D31 | no breach | rig nights |
| D32 | no breach | rig nights |
| D33 | broken, NEW | narrower-backup-strips-a-whole-scene-route. Otherwise: own load |
| D34 | no breach | rig nights |
| D35 | broken, NEW | removing-the-old-stream-undoes-an-armed-swap. Otherwise: rig nights |
| D36 | broken, known | open/withdrawn-recall-fires-after-many-edits still exits 1. Otherwise: own load |
| D37 | broken, known | open/withdrawn-recall-fires-after-many-edits still exits 1. Otherwise: own load |
| D38 | no breach | spot check: an armed scene cannot be deleted |
| D39 | broken, NEW | removing-the-old-stream-undoes-an-armed-swap. Otherwise: own load |
| D40 | no breach | rig nights |
| D41 | no breach | store trials |
| D42 | broken, NEW | narrower-backup-strips-a-whole-scene-route. Otherwise: rig nights |
| D43 | no breach | store trials |
| D44 | no breach | rig nights |
| D45 | broken, NEW | apply-ignores-if-version-0. Otherwise: own load |
| D46 | no breach | store trials |
| D47 | no breach | venue night |
| D48 | no breach | rig nights |
| D49 | broken, NEW | reset-gives-a-spares-place-to-a-former-box. Otherwise: store trials |
| D50 | no breach | store trials |
| D51 | no breach | rig nights |
| D52 | no breach | rig nights |
| D53 | not reached |  |
| D54 | no breach | spot check: no key in a backup or an export |
| D55 | no breach | rig nights |
| D56 | no breach | spot check: backup-source and one node-lost alarm |
| D57 | no breach | rig nights |
| D58 | broken, known | open/deposed-controller-answers-stale still exits 1. Otherwise: rig nights |
| D59 | broken, within a limit | L7, etcd pairs 881011 |
| D60 | no breach | rig nights |
| D61 | no breach | own load |
| D62 | no breach | own load |
| D63 | broken, known | open/nmos-activation-is-lost-with-its-leader still exits 1. Otherwise: rig nights |
| D64 | no breach | spot check: a stranger gets 401, and a viewer cannot mute |
| D65 | no breach | rig nights |
| D66 | no breach | gear trials |
| D67 | no breach | gear trials |
| D68 | not reached |  |
| D69 | no breach | spot check: a full device disk plays changes, stays pending through restarts, and recovers |
| D70 | not reached |  |
| D71 | no breach | rig nights |
| D72 | not reached |  |
| D73 | no breach | own load |
| D74 | broken, known | open/address-change-on-red-drops-blue still exits 1. Otherwise: spot check: red down and up, and then blue down: no sample lost |
| D75 | no breach | venue night |
| D76 | no breach | rig nights |
| D77 | not reached |  |
| D78 | not reached |  |
| D79 | not reached |  |
| D80 | no breach | gear trials |
| D81 | no breach | gear trials |
| D82 | no breach | gear trials |
| D83 | no breach | day-native night |
| D84 | no breach | gear trials |
| D85 | no breach | day-native night |
| D86 | no breach | gear trials |
| D87 | no breach | gear trials |
| D88 | no breach | gear trials |
| D89 | no breach | gear trials |
| D90 | no breach | gear trials |
| D91 | no breach | gear trials |
| D92 | no breach | venue night |
| D93 | no breach | gear trials |
| D94 | not reached |  |
| D95 | not reached |  |
| D96 | no breach | gear trials |
| D97 | no breach | gear trials |
| D98 | no breach | store trials |
| D99 | no breach | store trials |
| D100 | no breach | store trials |
| D101 | no breach | store trials |
| D102 | no breach | store trials |
| D103 | no breach | store trials |
| D104 | broken, NEW | show-keep-overwrites-a-live-route, show-keep-exports-the-winning-side. Otherwise: store trials |
| D105 | no breach | store trials |
| D106 | broken, known | open/wider-stream-undoes-the-crews-edits still exits 1. Otherwise: own load |
| D107 | broken, known | open/missing-card-input-is-sent-as-silence still exits 1. Otherwise: store trials |
| D108 | no breach | venue night |
| D109 | not reached |  |
| D110 | not reached |  |
| D130 | broken, known | open/add-with-backup-covers-one-output still exits 1. Otherwise: own load |
| D111 | not reached |  |
| D150 | broken, known | open/what-if-forgets-the-route-behind-a-pending-patch still exits 1. Otherwise: spot check: the forecast for a dead desk came true |
| D151 | no breach | spot check: a shelving outlives the controller, and leaves the verdict |
| D160 | broken, NEW | same-file-again-undoes-a-label, apply-deletes-a-guest-streams-labels. Otherwise: own load |
| D161 | broken, known | open/sheet-reads-thousands-as-decimals still exits 1. Otherwise: spot check: semicolons, a title row, a decimal comma, --replace |
| D162 | broken, known | open/restore-on-blank-boxes-forgets-the-spare still exits 1 |
| D140 | broken, NEW | show-keep-drops-a-saved-mute. Otherwise: own load |
| D141 | broken, known | open/full-store-unmutes-a-blank-amplifier still exits 1. Otherwise: own load |
| D142 | no breach | own load |
| D143 | no breach | spot check: tone peak 838861; it ended with no controller |
| D152 | no breach | spot check: a guest cannot mute outside her zone |
| D153 | no breach | spot check: an unnamed address is ignored |
| N1 | no breach | spot check: ramp of 479 samples; +13 dB refused |
| N2 | no breach | own load |
| N3 | broken, NEW | show-keep-drops-a-saved-mute. Otherwise: spot check: an absent receiver boots silent |
| N4 | broken, known | open/unsaved-mute-sticks-after-a-restart still exits 1 |
| N5 | broken, known | open/unsaved-mute-sticks-after-a-restart still exits 1 |
| N6 | no breach | own load |
| N7 | no breach | spot check: tone peak 838861; it ended with no controller |
| N8 | no breach | spot check: tone peak 838861; it ended with no controller |
| N9 | no breach | spot check: an unrouted stream is metered |
| N10 | no breach | spot check: silence alarm: a missing route yes, a mute no, unwatch ends it |
| N11 | no breach | spot check: inventory of 6 |
| N12 | no breach | spot check: 256 bytes refused; search folds accents |
| N13 | no breach | spot check: in lists and SDP |
| N14 | no breach | spot check: stream add and remove |
| N15 | no breach | spot check: preview changes nothing |
| N16 | no breach | spot check: semicolons, a title row, a decimal comma, --replace |
| N17 | no breach | spot check: a kept source keeps its backup |
| N18 | no breach | spot check: semicolons, a title row, a decimal comma, --replace |
| N19 | no breach | spot check: =x round trip |
| N20 | no breach | spot check: restore gave the same outputs, scenes and labels |
| N21 | broken, known | open/restore-on-blank-boxes-forgets-the-spare still exits 1. Otherwise: spot check: restore gave the same outputs, scenes and labels |
| N22 | not reached |  |
| N23 | no breach | spot check: a cut backup is refused |
| N24 | no breach | spot check: pending with a receiver off, and then done |
| N25 | broken, known | open/backup-lacks-an-absent-receivers-patch still exits 1 |
| N26 | no breach | own load |
| N27 | no breach | spot check: on backup through a restart |
| N28 | no breach | spot check: revert: superseded without the first source, and then done |
| N29 | broken, NEW | narrower-backup-strips-a-whole-scene-route. Otherwise: own load |
| N30 | no breach | spot check: backup-source and one node-lost alarm |
| N31 | no breach | spot check: the forecast for a dead desk came true |
| N32 | no breach | spot check: exit 2 for a mistake |
| N33 | no breach | spot check: backup-source and one node-lost alarm |
| N34 | no breach | spot check: a shelving outlives the controller, and leaves the verdict |
| N35 | no breach | spot check: status exits 1 |
| N36 | no breach | spot check: a dead node has only node_up 0 |
| N37 | not reached |  |
| N38 | no breach | spot check: an OSC mute, with one reply and its name in the log |
| N39 | broken, known | open/old-scene-is-reported-after-failback still exits 1. Otherwise: spot check: an OSC mute, with one reply and its name in the log |
| N40 | broken, known | open/osc-standby-answers-unavailable still exits 1 |
| N41 | no breach | spot check: a guest cannot mute outside her zone |
| N42 | not reached |  |
| N43 | not reached |  |
| N44 | not reached |  |
| N45 | not reached |  |
| N46 | not reached |  |
| N47 | not reached |  |
| N48 | broken, known | open/deploy-gives-a-new-rack-the-old-racks-place still exits 1 |
| N49 | not reached |  |
| N50 | not reached |  |
| N51 | no breach | spot check: one Broadcast WAV with no card (one recorder only) |
| N52 | no breach | spot check: one Broadcast WAV with no card (one recorder only) |
| N53 | broken, known | open/take-does-not-resume-after-a-blackout still exits 1 |
| N54 | not reached |  |
| N55 | broken, known | open/stopped-loop-resumes-from-the-top still exits 1. Otherwise: spot check: playback stop is acknowledged, and silent |
| N56 | no breach | spot check: playback stop is acknowledged, and silent |
| N57 | no breach | spot check: a missing WAV is named, and taken up again |
| N58 | broken, known | open/library-keeps-the-old-show-time still exits 1 |
| N59 | not reached |  |
| N60 | not reached |  |
| N61 | not reached |  |
| N62 | not reached |  |
| N63 | not reached |  |
| N64 | not reached |  |
| N65 | not reached |  |
| N66 | broken, known | open/gst-sink-closes-up-a-lost-buffer still exits 1 |
| N67 | no breach | spot check: own latency applied and listed |
| N68 | no breach | spot check: plan refuses too short a latency |
| N69 | not reached |  |
| N70 | not reached |  |
| N71 | not reached |  |
| N72 | not reached |  |
| N73 | not reached |  |
| N74 | not reached |  |
| N75 | not reached |  |
| N76 | not reached |  |
| N77 | not reached |  |
| N78 | not reached |  |
| N79 | not reached |  |
| N80 | not reached |  |
| N81 | not reached |  |
| N82 | not reached |  |
| N83 | no breach | rig nights |
| N84 | no breach | own load |
| N85 | no breach | spot check: a full device disk plays changes, stays pending through restarts, and recovers |
| N86 | broken, known | open/deposed-controller-answers-stale still exits 1 |
| N87 | not reached |  |
| N88 | no breach | store trials |
| N89 | no breach | spot check: keepers changed, the old ones killed, the store lost |
| N90 | no breach | twin rounds: edits behind pending applies |
| N91 | no breach | own load |
| N92 | no breach | spot check: a retry with --at +60s keeps its time |
| N93 | no breach | spot check: a past time is refused |
| N94 | no breach | spot check: an unheard box is refused |
| N95 | not reached |  |
| N96 | no breach | spot check: plan refuses too short a latency |
| N97 | not reached |  |
| N98 | no breach | spot check: no token in the log |
| N99 | not reached |  |
| N100 | no breach | spot check: a stranger gets 401, and a viewer cannot mute |
| N101 | not reached |  |
| N102 | not reached |  |
| N103 | not reached |  |
| N104 | not reached |  |
| N105 | not reached |  |
| N106 | no breach | spot check: red down and up, and then blue down: no sample lost |
| N107 | not reached |  |
| N108 | not reached |  |
