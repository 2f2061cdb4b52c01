# Promise check 5

A fifth check against [the list of promises](../tests/audit/promise-list.md), at commit `d2047c7`, by somebody who wrote none of the code. Later fixes are not in it.
Every node was its own process. Each result rests on what clients sent and got back, and on the recorded outputs and clocks. `corvane check` was only a second opinion.

**It found eleven new bugs.** One plays the wrong stream and one is a false lock, and both are rare. Five silence a route that plays under a pending swap, and four are wrong answers with the right sound.
In the random nights, no acknowledged route was lost to a restart or a lost store, no output played a stream that nobody had asked for, no sample sounded twice,
and no two locked clocks were more than 421 ns apart. Every known bug that was tried still breaks its promise.

## The nights

| Kind | Nights | Requests | Faults | Episodes | With the store lost |
|---|---|---|---|---|---|
| `sqlite`: mixes `slow`, `waits`, `known`, `pairs`, `time`, `mixed` and `routes` | 46 | 14,241 | 907 | 288 | 126 |
| `etcd`: the same, but for `time` | 22 | 6,124 | 471 | 132 | 67 |
| `clocks` | 8 | 0 | 48 | 17 | |
| `native`, on the wall clock | 4 | 1,332 | 47 | 20 | 8 |
| `venue`, on the wall clock | 2 | 151 | 34 | | |
| **All** | **82** | **21,848** | **1,507** | | **201** |

The seeds were fresh ones from 71001 to 75006. The faults on etcd itself are not in the count.
The judge heard 6 billion samples, and compared 38,936 listings and verdicts, 1,591 timed switches and 3,088 requests that must change nothing.

[The check's program](../tests/audit/README.md#the-promise-check) was run with two allowances taken out or narrowed (below), and with a new mix. In `waits` (12 nights) a sender is away so that swaps pile up,
while receivers restart on kept or older disks, the store is lost, or a controller or a device dies again and again.
Its thirteen short trials were run too, and the outside audit's night on four machines, twice. Eighty nights of `clocks-sim` served only as leads, and gave bug 2.
The host was heavily loaded, which matters only on the wall clock.

**The judge cannot see bugs 3 to 7.** It excuses silence on an output while the sender of any stream that may be there is away, so it never asks that the old route plays on. They were found by reading, and by 28 directed trials.

## New bugs

Each has a small case that repeats, and a control that passes without its trigger.

| | What happens | Needs | Promises | In random nights |
|---|---|---|---|---|
| 1 | A confirmed receiver plays the stream that an acknowledged apply replaced, until the new sender comes | An unrelated armed change, a disk from while the apply waited, and that sender off again | B1, D5, D21, D32 | |
| 2 | A device says `locked` for a moment while it is 1.03 µs from another that does. It has kept a rate that a fault taught it. The sim gave up to 1.4 µs | The end of a delay that slowly changed direction, behind transparent switches with `stamp_noise` of 40 ns or more. It showed in 2 of 14 such nights | B7, D12 | 1, in the sim |
| 3 | An apply removes a sounding route with no consent, and the diff lists no loss. The swap still says that the old route plays on | A swap over that route, which waits for its sender | D23, D28, D42 | |
| 4 | A receiver that plays from its own disk falls silent when a swap reaches it | A restart with no controller in reach, and a swap to a sender that is off | B4, D23 | |
| 5 | A receiver returns on its own disk without its acknowledged route | A swap to a sender that is off, asked while the receiver restarts | B16, D23 | |
| 6 | An armed change of delay silences the route under a pending swap | A sender that is off | D23, D25 | |
| 7 | The route under a pending swap is lost at a restart, once that request is closed | A patch of another of its outputs; or a lost store and another patch | B16, D23, D24 | |
| 8 | An acknowledged save of a scene becomes `superseded`. The scene is whole. The last check saw this once | Three lost stores, an unheard receiver that is not in the scene, and two renames | D27, D29 | 2 |
| 9 | A takeover that costs no sample is `failing` for 5 s, with no failing route and no alarm that says why | Clocks that cannot lock: software stamps, or a switch without PTP | D55 | 2 |
| 10 | `corvane check` says that `election` broke at an ordered handover | A native rehearsal, and a `take-over` through the API over 10 s after the last fault | D60, D85 | 1 |
| 11 | `/status` says `locked`, with an age under a second, 3 s after the device has lost its lock | Control messages that are 3 s late | D57 | |

Bugs 5 and 7 are near to the known `outgoing-route-has-one-copy`, but its line in the README names neither trigger.

## Two allowances in the judge

| Allowance | Do the promises justify it? |
|---|---|
| An age may be 1.2 s short while control messages are slow (`monitoring.py`) | **No.** D57 says that nothing stale looks fresh, `openapi.yaml` calls that number "the age of all that the device says", and no limit takes this back. It hides bug 11, which grows with the delay, so 1.2 s is only a figure that the nights' faults stay within. It also covered every device, slow or not. It was taken out, and none of 20 `slow` nights needed it |
| A switch is not held to its named sample while a withdrawal is `late` at that receiver (`sound.py`) | **Yes in kind, but it was too wide.** By D36 a late receiver switches back, on no named sample, so D34 does not apply to that switch. But it excused every switch on every output of that receiver, for as long as the withdrawal was pending, and so could hide a scene that missed its sample. It was narrowed to an output that is leaving the withdrawn change's own stream. No night needed even that, so the narrow rule has not been exercised |

## Known bugs, on real processes

Cases that are written for the sim were run in lockstep instead. These 14 showed their bugs by their own tests, some of which ask `corvane check`:

| Case | Breaks |
|---|---|
| `reused-name-plays-the-wrong-stream` | B1, D5 |
| `island-from-another-file` | B7, D11 |
| `late-output-echoes-while-adrift` | B8, D17 |
| `honest-edited-file-falls-silent` | B4, D46 |
| `short-pause-after-a-long-one`, `live-routes-outgrow-the-latency-budget` | B3, B4 |
| `controllers-own-trunk-is-not-paced` | B4, D2 |
| `first-night-without-a-zone-has-no-lock` | D14, D15 |
| `take-over-lapses-after-a-handover` | D19 |
| `new-key-file-shares-no-key` (it only compares the key files) | D51 |
| `lone-controller-lists-its-file` | D46, D58 |
| `check-takes-a-latency-from-an-old-disk`, `check-forgets-a-second-leader-at-a-fault`, `check-owes-swapped-boxes-nothing` | D60 |

Four more were rebuilt from their unit tests, and heard on the outputs: `same-first-file-takes-old-applies` (B15, D21), `edit-between-two-lost-stores-drops-an-apply` (D41),
`old-spare-takes-a-place-after-an-apply` (D48, D50) and `outgoing-route-has-one-copy` (D21, D23). The other 14 cases were not tried. All are still open, and count against their promises.

Sixteen of the older bugs of routes and last words were tried again by their own cases, and all are still mended: R1, R2, R8 to R10, P1 to P5, P7, P8, and K9 to K12.

## Where `corvane check` and the judge disagreed

| Nights | What | Cause |
|---|---|---|
| `native routes 73004` | The check broke `election` | Bug 10 |
| `sqlite slow 75005` | The check said "fell silent with no route to report the gap", and the judge counted that silence within L3 | The receiver had started on another rack's disk, and its clock started again when it was given this show. The check seems to count from its first clock. Read from the evidence: 20 tries at a small case, in the sim, did not show it |
| `sqlite slow 71011`, `75002` | The check broke `ack`, and the judge counted D29 within L23 | Bug 8. The documents no longer make that allowance, so L23 should not excuse it |
| `sqlite waits 71001` | The judge found three devices in `holdover` for up to 58 ms, and the check passed it | An ordered handover while a device was cut off (L17) |
| `clocks 74015` | The judge found two locks lost for up to 5 ms, and the check passed it | The PI servo's lock flickers after a cold start, as in the last check. Three nights in the sim had it too |

## Promise by promise

A breach that a limit admits is a breach. *Held* means on these nights and these small plants, and no more. Numbers are those of the new bugs, and K is a known bug above.
A promise that only an untried known bug breaks is marked *open*.

| Promise | Result |
|---|---|
| B1, D5 | Held in the nights. **Broken** by 1 and K |
| B2, B6 | Held |
| B3 | Held in the nights. **Broken** by K |
| B4 | **Broken** after power-ups in 80 nights (L3), at joins in 12 (L4), on lost disks in 5 (L21), and by 4 to 7 and K |
| B5, D4 | Held on untouched outputs, with 9,612 reports. D4's 100 ms and causes were not judged |
| B7 | Held in the nights. **Broken** by 2 and K |
| B8 | **Broken** between marked outputs in 6 nights (L10), and by K |
| B9 | Held. *Open* in a stock election |
| B10 | **Broken** by `set-clock` in 4 nights (L14) |
| B11, B12, D13 | Held |
| B13 | **Broken** in one night, for 5 ms, with the PI servo |
| B14 | Held, for 10,971 acknowledged patches |
| B15, B16 | Held in the nights, with 47 blackouts. **Broken** by 5, 7 and K |
| D1, D3, D6, D7, D8 | Held |
| D2 | Held in the nights. **Broken** by K |
| D9 | Held in one trial: 31 pictures were whole and on time through faults on one network, and loss on both gave damaged ones, which were counted |
| D10 | Held in `venue` |
| D11, D15, D17 | Held in the nights. **Broken** by K |
| D12 | Held in the nights, for 38,662 bounds. **Broken** by 2 |
| D14 | **Broken** in 4 nights behind a faulty path and in one at a handover (L17), and by K |
| D16 | Held |
| D18 | Held, in one night |
| D19 | Held for 170 acknowledged orders and their late copies. **Broken** by K |
| D20, D22 | Held |
| D21 | Held in the nights. **Broken** by 1 and K |
| D23 | **Broken** by 3 to 7 and K. Held in trials where the swap came first: through restarts, a blackout, an absent controller and a change of latency |
| D24, D25 | Held in the nights. **Broken** by 7 and 6 |
| D26 | Held for 4,311 refusals. No link was overloaded. *Open* |
| D27 | **Broken** by 8, and after a lost store in one night (L22) |
| D28 | Every retried request ended. **Broken** by 3, whose reason is false |
| D29 | **Broken** by 8, also in 2 nights |
| D30 | Held |
| D31 | Held, with 493 `unprotected` patches |
| D32 | Held in the nights. **Broken** by 1 |
| D33, D34 | Held, for 750 saves and 786 recalls. D34 is *open* behind a slow trunk |
| D35, D38 | Held, for 646 acknowledged armed patches, and 9 blackouts just before a cue |
| D36, D37 | Held, for 604 acknowledged withdrawals and 259 refused |
| D39, D40, D43, D44, D45, D47 | Held, in 639 acknowledged applies. Latency was not changed on purpose with a receiver away, and no device was removed |
| D41 | Held in the nights. **Broken** by K |
| D42 | Held in the nights. **Broken** by 3 |
| D46 | Held in the nights. **Broken** by K |
| D48, D50 | Held in the nights, D50 once in `venue`. **Broken** by K |
| D49 | Held for 7 replacements |
| D51 | Held for 78 changes of keys. **Broken** by K |
| D52, D54 | Held |
| D53 | Not exercised |
| D55 | **Broken** by 9, also in 2 nights, and in one more night where `failing` outlasted its alarm (L37). None of 4,109 `protected` verdicts came while an untouched output had been silent for 2.5 s |
| D56 | Held, in part: alarms for cuts |
| D57 | Held in the nights, with no allowance for slow messages. **Broken** by 11 |
| D58 | Held in the nights. **Broken** by K |
| D59 | **Broken** in 37 nights: gaps near a power cut or a lost store are not in the show log (L7). The log of requests held |
| D60 | **Broken** by 10 and K, and probably in `sqlite slow 75005` |
| D61 | Held for 24,491 answers |
| D62 | Held, in 22 nights on etcd |
| D63 | Held, in part: 295 acknowledged immediate activations. None was scheduled |
| D64, D65 | Held, in part: other sites' pages, and malformed and large bodies. Tokens were tried only in the night on four machines. No flood |
| D66 | Held against 10,408 replayed frames, and three controllers without the show's key |
| D67 | Held: 3,000 forged packets at a wall socket, and a command from another user |
| D68, D69, D70 | Held, in part: damaged bytes, kills, full disks, corrupt stores, and disks from other racks |
| D71 | Held on 62 next mornings. Growth was not measured |
| D72 | Not exercised. The trial of an upgrade held, but both of its builds were of this commit, so it shows only a restart of each node in turn |
| D73, D74, D75 | Held in 6 nights |
| D76 | Held, in part: no stall cost a sample in lockstep |
| D77 | Held, in two runs of the outside audit's night on the wall clock. Its twin on the fake clock gave no verdict: "a program holds the fake clock", on a loaded host and a partial build |
| D78, D79 | Not exercised |
| D80, D81, D82 | Held, in part, with no systemd: a start from its own disk, a listed spare, readiness and watchdog notices, no write outside its folder, no clock set, and sound through a restart of the controller |
| D83 | Held, in part, in the `native` nights |
| D84 | Held, in part: six kinds of fault were each heard when due, and one that it cannot make was refused or listed |
| D85 | **Broken** by 10 |
| D86 | Held for a sound network, a missing querier, a dropped mark and a blocked PTP port |
| D87 | Held: in a running show it sent nothing in the show's domain, and cost no sample |
| D88 | Held, on bridges with no PTP and a show with no switches |
| D89, D90 | Held: 1,500 patches, a full disk and a slow one cost no sound, and the report showed the holes and held nothing |
| D91 | Held for sound: ffmpeg played all four announced legs bit-exact as the controller and the leader died. Pictures were not tried |
| D92, D95 | Held, in part, in `venue`. D92 is *open* |
| D93 | Held for all three profiles. A better stock clock was not followed in our own election |
| D94 | Not exercised |
| D96 | Held |
| D97 | Held for packet size and time, timestamps and marks. The other points were not tried |
