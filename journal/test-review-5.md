# The fifth review of changed tests

Model-labelled. The reviewer wrote none of the changes. They are those of `6e738dea`, `3b99bdcb` and `f7a7247f..e9918ab2`, and older ones that had never had an independent check.
The question: is each replacement as strict? Each verdict says whether we ran it or only read it. The runs were at `b88d6de0`, on a loaded host, unless another build is named.

## Less strict

| Change | Finding | To undo it |
|---|---|---|
| `ActiveScene.*` give each entry `recalls` and `withdraws`, and no longer `what` | **It hid a regression.** Entries that `f7a7247f` stored have only `what`. After an upgrade `status` names no scene. If the two builds have taken turns on a store, it names one that is not playing. Ran, on installed nodes. | Also run each case on stored entries that have only `what` |
| `test_limits.py` no longer plays the heat that mirrors a turning delay | It is right that no passing test asserts a false lock. But two other checks went too: that only `time` breaks, and that the two nights' bounds are within 20 ns. `heat-hides-a-turning-delay` asks neither. Ran both tests. | Play the night again, and assert `broken(hidden) <= {"time"}`. While it says only `locked`, compare the bounds too |
| `test_api.py`: blue is cut for 8 s, and the edit is asked again | The first answer had to be `pending` and name blue, within 0.3 s. Now the reason may be wrong, or the answer missing, for most of 8 s. An early acknowledgement still fails. Ran. | Wait 0.3 s of rig time after the log first has the request. The next answer must name blue |
| `live.py` asks a plant in lockstep for its status for up to 120 s | A launcher that drops a request, or hangs for over 10 s by its own fault, now passes. On the wall clock it still fails. Read. | One test in lockstep that calls `plant.ask("status")` once |
| The turning delay: 12 seeds at each of two rates, from 40 at one (`41ec0157`) | Seeds 13 to 40 were dropped. They hide nothing: the old case passes on all 28. Ran. | Go up to seed 40 at 300 ns, in `ThatRampsInOnTwoLongChains…` |
| The probe does not see a lane's sends | Its filter lets `sendmmsg` through in every process, for the sake of the rig's cables. So that call's place in `NATIVE_DEVICE` judges nothing, and a send from any code would pass. The sockets are non-blocking today. Read. | In `turn_probe.cpp`, let `sendmmsg` and `recvfrom` through only for the rig's nodes |
| The lanes' seed 236 is not run by default | It hides nothing: seeds 0 to 239 pass. Ran, on `f7a7247f`. | Add 236 to both loops of `two_lanes_test.cpp` |
| The upgrade trial, in `gear.py` | It had 18 patches, each acknowledged at once. It has 6, and the middle four may end in any way but `pending`, even `refused`. That is so between two builds of one format too, where nothing need wait. Neither form has an old controller with a new device, which fails: `f7a7247f` drops every status that has a `waiting` gap. Read the trial; ran that mix. | Three patches at each step. From 0.1.0, each must end `acknowledged` or `superseded`. From a later build, `set(words) == {"acknowledged"}`. Add a round with the controller last |
| Two cases of IGMP leaves became tests of the mechanism (`4e1373c7`, `02ca8aca`) | The tests show that a report leaves the node. They do not show that a switch acts on it, or that the sound is whole. **Both bugs do look mended**, as the next table shows. Ran the tests and the old cases. | Bring both cases of `c984229` back, as tests on the wall clock that must exit 0 |
| `ACourseKept…` asserts states again, in three nights with only timing | **As strict against the bug**: with `kept-course-forgets-a-poor-leader` planted, all three nights fail, and the check of bounds alone does not. But the old test also had an amplifier that must stay in `holdover`, so it caught a clock that gives up too readily. Nothing in the new one does. Ran. | Assert `holdover` for an amplifier that follows the poor leader, in one of the three nights |
| Five seeds left the list of failing nights with no replay of their own | 61240097, 4410034, 8700661 and 9000125 pass. 8000057 still draws a file that cannot be rehearsed, which is the swarm's fault, and no test says so now. Ran. | Replay the four in `tests/CMakeLists.txt`. List 8000057 until the swarm stops drawing such files |

| Old case | Runs | Heard |
|---|---|---|
| `swap-back-after-two-seconds-has-a-gap` | 4, with 240 swaps | No silence |
| `neighbours-leave-outlasts-a-silent-cut` | 10, with 30 cuts of 4 s | All pass. 29 silences lasted at most 4,003 ms. One lasted 4,051 ms, which `corvane check` accepted. It did not repeat, and was not traced |
| The same, with no leave | 6, with 18 cuts | At most 4,001 ms |

We did not run them on `c984229`, so we have not seen them fail on this host.

## As strict, or stricter

| Change | Finding |
|---|---|
| A case of an open bug that gives no verdict fails | Stricter: it was a skip. So was a case that timed out, which now fails after 1,200 s. Read |
| Each failing night is a case of its own | Stricter. A seed must still draw the same night, and break the same promise. A saved night may break any, as before. Ran: the 8 saved nights and 29 of 30 seeds fail as listed. 320001986 now passes, and the suite says so |
| Saved night 32 became 63 | As strict: the files are the same, and 32 no longer fails. Ran both. [Its page](bugs/bug-rare-nights-with-no-edits.md) still calls it 32 |
| Three saved nights became passing tests, and so did seeds 9100233, 8700498, 8200283 and 5143 | Stricter. Ran |
| An island whose file names nothing else | Stricter: it asserted the false lock, and is now an expected failure. Ran |
| `backup-from-an-old-store`, which could never pass, became two tests in `test_restore.py` | Stricter. They copy the store, so there is no race, and they cover sheets and exports. The boxes are off, where they were cut off. Ran: both pass, and both fail on `f7a7247f` because it gives the file |
| `wait-for-a-backup-is-not-reported` became a test | It has 4 nights for 25, but each must have a `waiting` gap. Read the test. Ran the old case, which passes |
| `last-gaps-miss-the-show-log` has 20 routes at each receiver | As strict: its old night is `test_last_gaps.py`, with the same 80 ms. Read |
| The console's test of two seconds steps the page as it takes it over | As strict. Those steps come before the cut, and the deadline is the same. Ran |
| `played_throughout()` and `TwoBoxes` leave out a `waiting` gap before the first route | As strict: that silence had no report before, so they never saw it. Read |
| Chromium's longer time for a script; `night(show=…)`; the model's `is_lost` | No assertion changed. Read |

## The checker's model of a table

We read `table_replay.cpp`, `table_steps.cpp`, both files of `table_model`, `levels.cpp`, `labels.cpp`, `selected_sources.cpp` and `show_versions.cpp`, each whole and once. `test_check_steps.py` passes.
A receiver's word on the order is not taken alone: an acknowledged request that clients saw come first is made first, whatever the box says.
We forged evidence under two rules that looked too wide. **The checker passed both forgeries.**

| Rule | Finding | To narrow it |
|---|---|---|
| `may_have_reverted` | An amplifier leaves its backup source at 11 s, though nobody asked. That is caught. With a withdrawal at 7 s of **another receiver's** armed edit, every promise holds. Ran. By reading, any `show keep`, reset or apply that removes routes does the same, as do any two recalls or applies, at any time since the failover | Count only requests that set those outputs of that receiver |
| `judge_tones` | A tone that nobody asked for is caught. One whose request was **refused** sounds, and every promise holds. Ran | Leave out requests for which `was_refused()` holds |
| `judge_labels` | It looks only for the labels that are owed, so a label that nobody gave passes. Read | Compare the two sets both ways |
| `table_named` | A table that no step made is taken to be the one that is owed. Its sound is judged, but a scene that it has lost shows only if it is recalled. Read | Have the evidence list a loaded table's scenes |

## Not reached

No fault was planted under the rules that [the second](test-review-2.md) and [third](test-review-3.md) reviews called looser. `comes_before`, which decides the order, was not read.
The checker's own changes in `f7a7247f..e9918ab2` have only [the fourth review](test-review-4.md). The upgrade trial was not run.

## What was done

Undone as advised: the active scene, the heat's night (but for its bounds), the turning delay's seeds, the lanes' seeds, `ACourseKept…` and the four replays.
Both forgeries are now caught, in `test_check_exemptions.py`. Of the revert's rule, only withdrawals were narrowed.
Not done yet: `test_api.py`, `live.py`, the probe, the upgrade trial, the two cases of IGMP, 8000057, `judge_labels` and `table_named`.
