# Promise check 3

A third check against [the list of promises](../tests/audit/promise-list.md), at commit `ede905e`, by somebody who wrote none of the code. Later fixes are not in it.
Every node was its own process. Each result rests on what clients sent and got back, and on the recorded outputs. `corvane check` was only a second opinion.

**It found 14 new bugs.** The worst: a show file is acknowledged and its routes never reach a receiver; an acknowledged patch overloads a trunk and silences it;
and after a pause of the controller, a cue that has already fired overwrites a later patch. Three known bugs with late copies also played the wrong sound on real processes.
No sample sounded twice, and no two locked clocks were more than 179 ns apart.

## The nights

| Kind | Nights | Requests | Faults | Seeds |
|---|---|---|---|---|
| `sqlite`: mixes `routes`, `known`, `mixed`, `pairs` and `time` | 28 | 8,343 | 510 | among 9301 to 9336 and 9501 to 9515 |
| `etcd`: the same, but for `time` | 20 | 5,801 | 386 | the same |
| `clocks` | 3 | 0 | 18 | 9311, 9322, 9333 |
| `native` and `venue`, on the wall clock | 2 and 2 | 784 | 63 | 9401 to 9404 |
| An exact model, on SQLite | 11 | 1,100 | 295 | among 7101 to 7114 |
| The same, on etcd | 3 | 275 | 75 | 7104, 7108, 7112 |
| The same, with etcd behind a proxy that holds requests and loses replies | 10 | 1,658 | 370 | 7201 to 7205, 7211 to 7215 |
| **All** | **79** | **17,961** | **1,717** | |

The first 55 are [the check's own program](../tests/audit/README.md#the-promise-check), unchanged. They judged 4.2 billion samples, 26,063 listings, 1,212 timed switches, 2,089 requests that must change nothing, and 60 changes of keys.

The other 24 have a new judge, which is not in the repository. One client sends requests that each have one right result, singly or in queues: wide routes, partial removals, live saves, armed changes, and applies that take outputs and streams away.
It sent 2,168 late copies, compared 592 listings with its model, and listened to an output 10,656 times.

About 25 small cases, drawn from reading the code, did the rest. The host was heavily loaded, which matters only on the wall clock.

## What broke beyond the limits

Each of these has a small case that repeats, and a control that passes without its trigger.

| | What happens | Needs | Promises | In random nights |
|---|---|---|---|---|
| 1 | An apply is pending on a receiver that is off, and the store is lost. The same file is applied again and `acknowledged`. That receiver plays the dropped route, and never the new one | A lost store, one rack off | D41, D43 | 1 |
| 2 | A patch that overloads a trunk is `acknowledged`. When the rack returns, every route on that trunk is silent, on both networks | The same, and a tight link | D26, D2, B4, D21 | |
| 3 | A cue that has fired overwrites a later patch, which is called `superseded`. A live save is acknowledged with the patch from before the cue | A paused controller (6 pauses of 25), or slow reports | D22, D27, D33, D35 | 1 |
| 4 | An apply makes a receiver drop the whole of an earlier, queued save or patch. An acknowledged recall then plays the old scene there | A rack off and a restart, or a queue behind a cue | D22, D27, D33, D39 | 1 |
| 5 | The room of a pending removal is given away, and untouched routes lose their sound | An unheard receiver, a tight link, and a restart or an apply | D26, D2, D39, B4 | |
| 6 | An apply without consent removes the stream of an armed swap. The cue then silences an acknowledged route | No fault | D42, D22 | |
| 7 | A late copy of a refused `box replace` is acknowledged | No fault | D26, D29 | |
| 8 | The retry that the command recommends is `refused` if it has `--at +6s`, and the cue fires | No fault | D26, D29, D30 | |
| 9 | Scenes, armed changes and routes of an unheard receiver are listed as not there, with no mark of doubt | A lost store | D58, D38 | |
| 10 | A cue that has fired is undone and armed again. Its withdrawal is acknowledged, and names nobody as late | No controller, then a blackout that takes show time back | D35, D36 | |
| 11 | A patch that was refused for a reused id plays | A lost store | D26, D29 | |
| 12 | One other body in 127 under a used id is acknowledged, and does nothing | A lost store | D30, B14 | 2 |
| 13 | A recall's reply gives a late receiver's sample as its own, and leaves out those that switched before | A lost store | D34 | 1 |
| 14 | The export gives a pending route that has never played, with no mark | An unheard receiver | D58 | 12 |

**Known bugs.** On real processes, a refused patch, a refused apply and an old recall each played after a lost store, in three runs of three. The refused apply had had no test. They are called K below.
The 15 cases in `tests/bugs` that need only `corvane` all still show their bugs. Thirteen of them run in the sim, so they are named below but not counted. The other eight were not run.

**Seen, with no small case or no control:**

- An emergency apply that was `unprotected` is `superseded` on a retry, after a lost store and a later change (D29; one night and one small case).
- After a refusal, another body under the same id is accepted (D30). The code means this.
- The removal of a device that could not be heard was acknowledged, and it played on for 4 s, until it was reached (D43, D47).
- The rig's `status` shows a removed grandmaster as `locked`, even to a leader that has since died (D57).
- Devices lost their lock for up to 48 ms at an ordered handover while one was off (D14, `sqlite known 9503`). With the PI servo under bad stamps, the lock flickered and came 3.7 s late (B13, D14, `clocks 9333`).
- On native nodes, one device did not follow the leader for 342 ms (B9, `native 9402`), and `corvane check` found four owed packets unplayed (`native 9404`). The host stalled by 42 and 67 ms. Neither was traced.
- `corvane check` said `broken` in `etcd known 9324` and `etcd routes 9514`, where this judge found the sound right or within L3 (D60). Both had "fell silent with no route to report the gap": once at a late copy of an apply, and once as a receiver booted. Three small cases did not repeat it.

## Promise by promise

A breach that a limit admits is a breach. *Held* means on these nights and these small plants, and no more. Numbers are those of the table above.

| Promise | Result |
|---|---|
| B1, D5 | Held in the nights. The known reused name still plays the wrong stream in the sim |
| B2, B3, B5, B6 | Held. B5 was judged on untouched outputs, with 6,020 reports of gaps |
| B4 | **Broken** by 2 and 5. Also after power-ups in 53 nights (L3), on lost disks in 6 (L21), and at joins in 4 (L4) |
| B7, D11, D12 | Held, with 25,876 bounds checked. The known false locks still show in the sim |
| B8 | **Broken** between marked outputs in 7 nights (L10) |
| B9 | Held in lockstep. **Broken** once on native nodes, not traced |
| B10 | **Broken** by `set-clock` in 1 night (L14) |
| B11, B12, D13 | Held |
| B13 | **Broken** in 1 night, under the PI servo |
| B14 | **Broken** by 12. Otherwise held, in over 10,000 acknowledgements |
| B15, B16 | Held: every acknowledged route outlived restarts of either end, and 36 blackouts |
| D1, D3, D4, D6, D7, D8 | Held. D4's 100 ms and causes were not judged |
| D2 | **Broken** by 2 and 5 |
| D9 | Held, in part: one small case counted damaged pictures. Their content was judged only by `corvane check` |
| D10 | Held in `venue`, for its foreign senders |
| D14 | **Broken** in 3 nights, one of them within L17 |
| D15 to D18 | Held |
| D19 | Held, for 128 orders and their late copies |
| D20 | Held, but for 1 and 12 |
| D21 | **Broken** by 2. No stored table was lost with one copy |
| D22 | **Broken** by 3, 4, 6 and K |
| D23, D24, D25 | Held |
| D26 | **Broken** by 2, 5, 7, 8, 11 and K. Wrong names and numbers, video to an audio output, and a plain overload were refused |
| D27 | **Broken** by 3 and 4, and after a lost store in 1 night (L22) |
| D28 | **Broken** within L22: in 3 nights behind the proxy, a `pending` request was lost with its leader, and its retry came after later ones. Every retried request ended |
| D29 | **Broken** by 7, 8, 11 and K, by an emergency apply, and after a lost store in 2 nights (L23) |
| D30 | **Broken** by 8, 12 and K |
| D31, D32 | Held, with 326 `unprotected` patches |
| D33 | **Broken** by 3 and 4 |
| D34 | **Broken** by 13. The known split of two scenes still shows in the sim |
| D35 | **Broken** by 3 and 10 |
| D36 | **Broken** by 10. Held for 368 acknowledged withdrawals in the first 55 nights |
| D37 | Held, with 179 refused withdrawals |
| D38 | **Broken** by 9 |
| D39 | **Broken** by 4 and 5 |
| D40 | Held, in over 430 acknowledged applies |
| D41, D43 | **Broken** by 1. D43 also by the removal of an unheard device |
| D42 | **Broken** by 6 |
| D44, D45 | Held |
| D46 | Held, also for a store of another show. The known lone controller still lists its file |
| D47 | **Broken** for a device that cannot be heard. Held once it is heard, and for a grandmaster |
| D48, D49 | Held, for 13 replacements |
| D50 | Held in `venue`, for two copies of a sender |
| D51, D52, D54 | Held |
| D53 | Held, in part: after `retire --forget`, a box with old keys took no patch |
| D55 | **Broken** in 2 nights: `failing` outlasted its alarm (L37) |
| D56 | Held, in part: alarms for cuts |
| D57 | Held at the API. **Broken** in the rig's `status`, for a removed grandmaster |
| D58 | **Broken** by 9 and 14 |
| D59 | **Broken** in 27 nights: gaps near a power cut or a lost store are not in the show log (L7). The log of requests held |
| D60 | Probably **broken** in 2 nights, not traced. It rightly flagged 3, which this judge missed. It passed the night of 1 |
| D61 | Held, for 16,724 answers |
| D62 | Held, in 33 nights on etcd |
| D63 | Held, in part: 186 acknowledged immediate activations, and one scheduled one through a restart |
| D64 | Held: other sites' pages; and with tokens, every endpoint but the event stream as a stranger, and every change as a viewer |
| D65 | Held, in part: malformed and large bodies. No flood |
| D66 | Not exercised, beyond replayed frames |
| D68 | Held, in part: damaged bytes, and kills |
| D69 | Held: a full disk, and corrupt stores |
| D70 | Held |
| D71 | Held on 40 next mornings. Growth was not measured |
| D73, D74, D75 | Held in 4 nights, but for the two untraced events above |
| D76 | Held: no stall cost a sample in lockstep, a killed node was named, and nothing outlived the launcher |
| D83, D85, D90, D92, D95 | Held, in part, in the same 4 nights |
| D67, D72, D77 to D82, D84, D86 to D89, D91, D93, D94, D96, D97 | Not exercised |

## After the fixes

The check's own program was run again at `463058a`, by one who wrote some of the fixes: ten nights, 2,633 requests and 158 faults. Two were seeds that had failed before.
Its judge heard no wrong sound, and found one breach beyond the limits. Neither of these was traced:

- `sqlite mixed 3605`: a withdrawal was `superseded`, since one receiver had switched before show time went back (D27). docs/routes.md now says that it should be, and the judge was not changed.
- `etcd known 3603`: `corvane check` said that a patch was acknowledged under a name that the show no longer had (D60). The judge found that the sound was what the client had asked for.
