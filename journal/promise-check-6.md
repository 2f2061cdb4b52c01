# Promise check 6

A sixth check against [the list of promises](../tests/audit/promise-list.md), at commit `80a03d83`, by somebody who wrote none of the code. Later fixes are not in it.
Every node was its own process. Each result rests on what clients sent and got back, and on the recorded outputs and clocks. `corvane check` was only a second opinion,
but it gave the first sign of bugs 1, 2 and 5, which the judge passed.

**It found five new bugs, all small.** Two lose a little sound on Linux bridges, and three are wrong answers with the right sound.
No output played a stream that nobody had asked for, no sample sounded twice, and no two locked clocks were more than 238 ns apart.
No acknowledged route was lost, but for the silent one in bug 3. Ten of [the last check's](promise-check-5.md) eleven bugs no longer show in their own cases, and the other is a known issue.

## The nights

| Kind | Nights | Requests | Faults |
|---|---|---|---|
| `sqlite`: mixes `known`, `waits`, `slow`, `mixed`, `routes`, `pairs` and `time` | 34 | 10,519 | 626 |
| `etcd`: the same | 33 | 9,270 | 652 |
| `clocks` | 8 | 0 | 55 |
| `native`, on the wall clock | 24 | 8,099 | 305 |
| `venue`, on the wall clock | 13 | 1,050 | 244 |
| **All** | **112** | **28,938** | **1,882** |

The seeds were fresh ones from 86001 to 88013, and [the check's program](../tests/audit/README.md#the-promise-check) was unchanged. It heard 8 billion samples, and compared 48,589 listings and verdicts and 1,746 timed switches.
Its thirteen short trials all held. The host was heavily loaded, which matters only on the wall clock.

## New bugs

None was among the README's known issues. Each has a small case that repeats, and a control that passes without its trigger. The causes of 1 and 2 are inferred from timing, with no capture.

| | What happens | Needs | Promises | In the limits? | Nights |
|---|---|---|---|---|---|
| 1 | A swap loses about 10 ms on both networks. The last packets of an old membership pass for proof of the new one. It showed in 10 of 60 aimed swaps | No fault. Linux bridges with no fast leave, and a stream that was left just 2 s before | B4, D23, D73 | No | 2 |
| 2 | After a silent cut a device lacks a stream for up to 170 ms more, until it repeats its join | Linux bridges, and a neighbour that leaves that stream during the cut | B4, D3, D73 | No | probably 2 |
| 3 | A restart drops an acknowledged route under a pending add. The export lacks it, and its silence is not reported. No sound is lost | A wide add over routes of another stream and of its own, whose sender is off | B5, B16, D58 | No | 1, and probably another |
| 4 | An acknowledged save becomes `superseded`. The scene is whole. It is near to the last check's bug 8 | A lost store, a late copy before any device is heard, an absent receiver that is not in the scene, and a restart | D27, D29 | L23, but no longer routes.md | 1 |
| 5 | A patch under a name that an apply has changed is acknowledged, and plays on that same box. `corvane check` calls it broken. If the name has gone to another, it is rightly `superseded` | An older store that has heard no node yet | D26, or else D60 | In part, by L37 | 1 |

## What else went beyond the judge's limits

These were read from the evidence, and have no small case.

| Nights | What | Cause |
|---|---|---|
| `sqlite routes 86025`, `waits 86051`; `etcd waits 86052`, `routes 86058` | Devices were without a lock for up to 71 ms | An ordered handover while a device was off or cut off, or just back (L17) |
| `clocks 86032` | Locks lost for up to 10 ms after a cold start | The PI servo, as in the last two checks. It is in neither the known issues nor the limits |
| `native mixed 87023` | Packets were never captured, and a device had no grandmaster for 2.4 s | Probably a starved host (L2): that sender's records came up to 0.3 s apart |
| `native mixed 87021` | 364 ms lost at a receiver whose control traffic had just been cut | Probably bug 2, since it came 2 s after a recall. It is longer than in that bug's case |
| `venue 88012`, `88013` | Gaps of 59 and 123 ms were reported, and not heard | No breach. The sound server had xruns, and the recording is made before it |
| `sqlite time 86029`, `mixed 86071` | A withdrawal was `superseded` by no other change | No breach. Some receivers had switched before show time went back, as routes.md says |

## Known bugs, on real processes

Cases that are written for the sim were run in lockstep. These 16 still show, by their own tests, some of which ask `corvane check`:

| Case | Breaks |
|---|---|
| `reused-name-plays-the-wrong-stream` | B1, D5 |
| `island-from-another-file` | B7, D11 |
| `late-output-echoes-while-adrift` | B8, D17 |
| `honest-edited-file-falls-silent` | B4, D46 |
| `short-pause-after-a-long-one`, `live-routes-outgrow-the-latency-budget`, `controllers-own-trunk-is-not-paced` | B3, B4, D2 |
| `first-night-without-a-zone-has-no-lock`, `even-delay-costs-the-lock-early` | D14, D15 |
| `new-key-file-shares-no-key` | D51 |
| `lone-controller-lists-its-file` | D46, D58 |
| `one-legged-foreign-route-needs-no-cable` | D56 |
| `check-blames-an-ordered-native-handover`, `check-blames-the-night-after-a-swap-of-boxes`, `check-owes-a-spare-nothing-under-a-pending-apply`, `check-owes-nothing-to-a-spare-that-is-carried-home` | D60, D85 |

So do `same-first-file-takes-old-applies` (B15, D21), `old-spare-takes-a-place-after-an-apply` (D48, D50), and the rack that is lost with its `was` lines (D40, D71).
The other known issues were not tried, and still count against their promises. Twelve more cases of lately mended bugs passed.

## Promise by promise

A breach that a limit admits is a breach. *Held* means on these nights and these small plants, and no more. Numbers are those of the new bugs, and K is a known bug above.
*Open* marks a promise that only an untried known bug breaks.

| Promise | Result |
|---|---|
| B1, D5 | Held in the nights. **Broken** by K |
| B2, B6 | Held |
| B3, D2 | Held in the nights, but for the starved one. **Broken** by K |
| B4 | **Broken** after power-ups in 99 nights (L3), at joins in 13 (L4), between two times in 2 (L5), on lost disks in 4 (L21), in the starved night, and by 1, 2 and K |
| B5, D4 | Held on untouched outputs, with 10,460 reports. **Broken** by 3. D4's 100 ms and causes were not judged |
| B7, D11 | Held in the nights. **Broken** by K |
| B8 | **Broken** between marked outputs in 16 nights (L10), and by K |
| B9 | Held in lockstep. **Broken** in the starved night. *Open* in a stock election |
| B10 | **Broken** by `set-clock` in 8 nights (L14) |
| B11, B12, D13 | Held |
| B13 | **Broken** in 2 nights at a handover (L17), and in one with the PI servo |
| B14 | Held, for 14,555 acknowledged patches |
| B15 | Held in the nights. **Broken** by K |
| B16 | **Broken** by 3, and otherwise held |
| D1, D6, D7, D8 | Held |
| D3 | Held in lockstep. **Broken** by 2 |
| D9 | Held in one trial |
| D10 | Held in `venue` |
| D12 | Held, for 38,760 bounds |
| D14 | **Broken** in 2 nights behind a faulty path and in 4 at a handover (L17), and by K |
| D15, D17 | Held in the nights. **Broken** by K |
| D16, D18 | Held |
| D19 | Held, for 235 acknowledged orders |
| D20, D22, D24, D25 | Held |
| D21 | **Broken** in one night, for 2 s, by an older disk with no controller in reach (L21), and by K |
| D23 | Held in lockstep, and in the last check's cases. **Broken** by 1 |
| D26 | Held for every refusal. **Broken** by 5. No link was overloaded. *Open* |
| D27 | **Broken** by 4, and after a lost store in 3 nights (L22) |
| D28 | Held: every retried request ended. *Open* |
| D29 | **Broken** by 4 |
| D30, D31, D32 | Held, with 662 `unprotected` patches. D30 is *open* |
| D33, D34 | Held, for 1,011 saves and 1,111 recalls |
| D35 to D38 | Held, for 878 armed patches, 745 acknowledged withdrawals and 309 refused |
| D39, D41 to D45, D47 | Held, in 801 acknowledged applies. Latency was not changed on purpose with a receiver away |
| D40, D46, D48, D50, D51 | Held in the nights, with 89 changes of keys. **Broken** by K |
| D49 | Held for 12 replacements |
| D52, D54 | Held |
| D55 | **Broken** in 15 nights, where it was `failing` for a while with no failing route and no alarm (L37). None of 4,843 `protected` verdicts was belied by the sound |
| D56 | Held, in part: alarms for cuts. **Broken** by K |
| D57 | Held |
| D58 | **Broken** by 3 and K, and otherwise held |
| D59 | **Broken** in 39 nights: gaps near a power cut or a lost store are not in the show log (L7). The log of requests held |
| D60, D85 | **Broken** by K, and by 5 if that patch is right |
| D61, D62 | Held, for 31,297 answers, and in 33 nights on etcd |
| D63 | Held, in part: 169 immediate activations, and none scheduled |
| D64, D65 | Held, in part: other sites' pages, and malformed and large bodies. No tokens, and no flood |
| D66, D67 | Held against 10,492 replayed frames, three controllers without the key, and 3,000 forged packets |
| D68, D69, D70 | Held, in part: damaged bytes, kills, full disks, corrupt stores, and disks from other racks |
| D71 | Held on 58 next mornings. **Broken** by K. Growth was not measured |
| D72 | Held: a plant was upgraded from `d2047c7` one node at a time, with keys and without |
| D73 | **Broken** by 1 and 2, and otherwise held as in lockstep |
| D74, D75 | Held |
| D76 | Held, in part: no stall cost a sample in lockstep |
| D80 to D84 | Held, in part, with no systemd |
| D86 to D91, D93, D96, D97 | Held, as far as the short trials go. They are those of the last check |
| D92, D95 | Held, in part, in `venue`. D92 is *open* |
| D53, D77, D78, D79, D94 | Not exercised |

## After the last fixes

The check of the promises was repeated at `8d1e5267`: 18 nights (9 `sqlite`, 9 `etcd`; mixes `known`, `mixed`, `slow` and `waits`; seeds 91001 to 91018), with 5,481 requests and 306 faults. Sixteen stayed within the limits.
Breaches that a limit admits, in nights: B4 in 18 (L3), 3 (L4) and 3 (L21); D59 in 9 (L7); B8 in 3 (L10); B10 in 2 (L14); D55 in 1 (L37).
`sqlite waits 91007` broke D58, with an unreported silence: a pending wide add lay over a route of its own stream, whose sender was off. It is probably the known `restart-drops-a-same-stream-route-under-a-wide-add`, though here the restart came just before the add.
`etcd known 91002` broke D34, which is no known issue: a cut-off receiver switched 12 s late, and a `pending` reply said so, but after both controllers had restarted the `acknowledged` reply left that receiver out. It was seen once, and has no small case.
`a1fd6165` mends its case on real processes, and makes one wrong answer. On an older store that no device shows to be old, an acknowledged patch ends `superseded` when its removed box returns with a retired key (2 of 2; D27, within L23). It stayed `pending` before, and is right with no change of keys. On a store that has proved old it stays `pending`, as is known.
`3844d85a` mends its case, also through a restart and a lost store, and makes one silence. A rack that is renamed twice, removed, and put back under its middle name stays removed (3 of 3; right before the fix). Status says that it is lost, and `box replace` or an empty disk mends it. A rack that is put back after a swap and a removal is silent too (once; it had the wrong sound before).
That fix leaves a wrong sound, which the journal foresaw and the known issues lack. Swap two racks' names, remove one, and rename the other back: the removed rack plays the live one's sound, the live one is silent, and status says `PROTECTED` with a warning (2 of 2, with no fault; B1, D47). It was wrong before the fix too.
`e7713899` was only read, and no fault was found in it.
