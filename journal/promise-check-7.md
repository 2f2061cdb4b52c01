# Promise check 7

The first check of the rebuilt control plane against [the list of promises](../tests/audit/promise-list.md), by a model that wrote none of the code. Every verdict is model-labelled.
Every node was its own process. Results rest on what clients sent and got back, and on the recorded outputs. `corvane check` was a second opinion.

**The first pass, at `54fde4e7`, found five bugs, and one played the wrong sound.** They were mended, and the check was repeated with fresh seeds at `1a0b3468`, `19d17705` and `b6964977`.
That found no wrong sound, no lost route and no changed outcome. Only four nights ran at the last of those commits, and later fixes are in [the last pass](#after-the-last-fixes).
The host's load was 40 to 180 on 32 cores.

| | First pass | After the fixes |
|---|---|---|
| Nights of [the promise check](../tests/audit/README.md#the-promise-check), seeds 97001 to 97305 | 55: 15,008 requests, 998 faults | 29: 8,244 requests, 522 faults |
| Of those, on installed nodes and the wall clock | 8 | 1 |
| Trials of stores under load, with 7,501 requests in all | 13 | 17 |
| Nights of the outside audit | 32 in the sim, and 3 live | 3 live |

## Mended

| | What happened | Needs | Promises |
|---|---|---|---|
| 1 | A recall was acknowledged, and no receiver switched | Only receivers with no part in the scene have taken it, the store is lost, and it is retried at once | B14, D33 |
| 2 | A deletion was acknowledged, and a receiver kept its share | The same, with one holder off. Both retries were split by what the empty store knew | D21 |
| 3 | The show forked, and every patch stayed `pending` | A lost store hears a blank grandmaster first, with an edited file or after an upgrade | D46, D103, D111 |
| 4 | One listing had only a receiver's file routes, as `acknowledged` | It attaches to an empty store | D58 |
| 5 | One export had no routes for a receiver | It has just restarted | D58 |

Two false alarms of `corvane check` were mended too. The documents were wrong on a standby's alarm, on an apply's quorum, and on the hash that names a request in the evidence.

## Open

| What happens | Nights | Shown by |
|---|---|---|
| An export has only the file's routes for a blank receiver, for about 100 ms after its table is restored. It does still play those | `sqlite known 97122` | no small case |
| A listing shows an armed recall 160 ms early, when an edit sent `together` waits behind it | `sqlite slow 97109` | no small case |
| `corvane check` misses evidence from a box that waits for a place | `sqlite known 97121`, `97122` | `check-blames-a-box-with-no-place` |
| A receiver whose control traffic is cut loses a stream on Linux bridges, and `corvane check` blames `play`. Probably its IGMP is cut too; there is no capture | `native 97032`, `97034` | no small case |

## What else went beyond the judge's limits

| Nights | What | Cause |
|---|---|---|
| All four `venue` | Gaps of up to 1.6 s were reported, and not heard | Probably the sound server's xruns, 6 to 38 a night. The recording is made before it |
| `live club 1` and `restore hall 2`, after the fixes | Nodes left no evidence for up to 4.8 s, and one of them lost packets | Probably a stalled host (L2): both ran at once |
| `etcd routes 97101` | One `status` failed as the night ended, so it was not judged. `corvane check` passed it | Unknown. It was within seconds of those stalls |
| `etcd mixed 97303` | A withdrawal was `superseded` by no other change | No breach. Receivers had switched already |
| `sqlite routes 97204` | Delays and replies were not today's | No breach. Release 0.1.0 played it, and its disks opened whole next morning |

## Promise by promise

*Held* means on these nights and small plants. A breach that a limit admits is a breach.

| Promise | Result after the fixes |
|---|---|
| B1 to B3, B6, B7, B9, B11 to B16, D1 to D8, D20 to D45 | Held in the promise check's nights. In the first pass L21 admitted stale routes or delays in three, and L17 a late lock in one |
| B4 | **Broken** after power-ups (L3), at joins (L4) and on lost disks (L21) |
| B5 | Held, but see `venue`, which ran only in the first pass |
| B8, B10 | **Broken** between marked outputs (L10), and by `set-clock` (L14) |
| D46 | **Broken** by a lone controller's listing in the first pass (L49), and otherwise held |
| D58, D60, D85 | **Broken** by what is open |
| D59 | **Broken**: the show log lacks gaps near a power cut or a lost store (L7, L38) |
| D49, D50, D98 to D107, D111 | Held in the trials. No lost store gave a false `superseded` |
| D108, D109 | Held in part: against the forger of `venue`, and for the recordings of killed nodes |
| D110 | Two lanes played in six trials. Neither was stalled on purpose, and gaps were not judged there |
| D9, D66, D80 to D82, D91, D97 | Held in the first pass's short trials |
| D72 | Old devices played on and their patches ended. The trial failed, since it used the new command on the old controller; it has been mended, and not run again here |
| D89 | Not judged: the trial itself had a race, which is mended |
| The others | Judged only as far as the nights reach them |

## Three answers that must be safe in two situations

| Limit | One situation | Its look-alike | Verdict |
|---|---|---|---|
| `honest-edited-file-falls-silent` | The file adds a stream | It swaps two streams' names | Safe. Both give a reported `wrong-stream` silence, and the right sound once a controller is back |
| `first-night-without-a-zone-has-no-lock` | A zone is off | Half of a split restarts blank, from a file with other voters | Safe. Both say `holdover`, while the split's other half stays locked. `declare-off` locks the first |
| `lone-controller-lists-its-file` | A new plant is off (read, not run) | A lost store is cut off from a running plant | Safe. It says `confirmed: false`, and then takes the boxes' show. A script must read that field |

## Changes to the check

- Stricter: a changed outcome (L23), a false `superseded` (L22) and an unexplained FAILING (L37) are no longer excused, and L7 excuses 350 ms.
- A scene's route that names no delay keeps its output's, as now documented. Half of them name one.
- A listing with `confirmed: false` after a lost store counts under L49.
- The outside audit follows the evidence's new hash.

## After the last fixes

Model-labelled, at `1f0773ad`, by another model that wrote none of the code. 15 nights in lockstep, seeds 98501 to 98515, had 4,607 requests (184 applies), 265 faults and 45 episodes that lost a store.
On SQLite there were three each of `known` and `keepers`, two each of `slow` and `waits`, one `pairs` and one `mixed`. On etcd there were two `known` and one `routes`.
No `native`, `venue` or `clocks` night ran. Seeds 98401 to 98405 were started twice in the same folders by mistake, and were ended with no verdict.

**The judge found nothing beyond the documented limits.** These broke, and the rest held as far as the nights reach:

| Broken | Nights |
|---|---|
| B4 | All 15 after power-ups (L3), 98510 and 98511 at joins (L4), 98501 and 98505 on lost disks (L21) |
| B8 (L10), B10 (L14) | 98510 |
| D59 (L7) | Seven |
| `corvane check` fails `evidence` | `etcd known 98505`, twice, as a blank box starts from an edited file with no controller. That matches `check-blames-a-box-with-no-place`, and was not traced further |

### Are the changed tests as strict?

Model-labelled, by reading only.

| Change | Verdict |
|---|---|
| No excuse by L22, L23 or L37; L7 at 350 ms; tickets; `was_carried_out_before`; two tests enabled and two new; two packages | Stricter |
| A scene's delays (D106), XXH3, `early_stretch`, the futex wrapper, the test signal, `PATIENCE_S` | As strict |
| L49 | **Looser**, and wider than its limit. It excuses any wrong unconfirmed show after a lost store, and asks neither that it is the file nor that 5 s have passed |
| Ends with different card inputs are owed nothing | **Looser.** A move of inputs played through, and now has a gap, as the changelog says. It covers only that stream, while the versions differ |
| An apply may give way | **Looser.** The box's word is bounded in time, but the rule asks neither that the apply lacked consent nor that it ends `superseded`. Each has one fixed night. Neither this rule nor the last came with a planted violation |
| A size sample is skipped if a file rotates away | Slightly looser: the skips are not counted |
| `check-blames-a-box-with-no-place` is a non-strict expected failure | **Looser:** nothing will tell when it is mended |
