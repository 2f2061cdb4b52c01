# The sixth review of changed tests

Model-labelled. Five readers each took the tests that one group of fixes had changed. None had written them.

| Change | Verdict |
|---|---|
| test_restore.py, `test_a_restore_across_a_rename_*`: `refused` (2) for `superseded` (1) | As strict, and right by N23: it also checks that the rename stays. Ran: passes. |
| "Superseded stays so after a lost store" moved to HalfDone.IsSupersededForWhoeverAsks* | Stricter in what it asserts (the lookup too, and one more restart), narrower in reach: a sheet on the control model, where it was a restore through the real command with its exit code 1. Ran: passes. |
| Checker: `show-restored`, ShowChange expects no patch of the file's routes | Looser in one way. The mark is copied from the product's own `Node::restored`, and nothing ties it to a restore. If an apply failed to clear it, that apply's routes would go unpatched and ShowChange would expect just that. Unchanged for unmarked nodes. No test in tests/checker names it: it needs a planted violation. Only read. (On installed nodes, an apply after such a restore did patch a new route, at another rack.) |
| tests/control/model.*: real show, is_addressed_by(), agent restarts on a new uid | As strict: no assertion changed. The dropped `is_to_box` matters only if a box's key equals a node's uid. Only read; patch_files_test, which uses it, ran (60 pass), and control_test did not. |
| ARestore.MayHoldMoreEdits*: 800 racks for one repeated edit | As strict for its purpose: it asserts that both edits and settings exceed kMostEdits. It shows only that the request is taken (`order > 0`), not carried out. Ran: passes. |
| `Settings.AMuteThatDiesWithItsLeader*` now lasts until an unmute | Only read. As strict for the new rule: it adds the listing and the other output, and still replays the recording. The promise itself changed (N5, NL13). |
| Checker, levels.cpp: a lost mute is allowed until 4 s after an unmute | Only read. WEAKER, and wider than the new rule. The manual ends such a mute when the receiver restarts, but `end_of_lost_mute` does not. It also covers any mute that no table took, heard or not. With no later unmute, a wrong mute of that output is excused for the rest of the night. Nobody has planted a fault under it. |
| Checker, table_model* and show_versions: by output and field, named delays, fired cues, split backups, a backup after an add | Read; ran 60 swarm nights at 68a67282 (`--edits --stores --forks --outputs`, from 991000000), and none failed; planted no fault. As strict: it still predicts one exact table. But `delay_for` restates the product's `takes_new_delay`, so it cannot judge that rule (see new-delay-misses-*). |
| `OneTable` moved to one_table.hpp, with other show ids | Only read. As strict: no assertion changed. |
| `InheritedScenes.AStraggler*`: `base` 0 becomes none | Only read. As strict: the same meaning and assertions. |
| Checker: a table that is born again keeps its settings | Read, and in the same 60 nights. As strict: it requires the exact settings. On installed nodes a mute outlived a reset. |
| Checker: a step over a keep with `done` 0 leaves playing outputs | Read, and in the same 60 nights, with no false alarm. WEAKER. The box's own word chooses the rule: one that overwrites the crew's routes and says `done` 1 is modelled as before, so the fix is not enforced. One that says 0 is excused from every apply in the same step, even a later one. The product does just that: apply-after-a-keep-misses-an-absent-rack. |
| (68a67282): `test_api.py` compares only `forks` of `/show/forks` | Only read. Slightly looser, for the new `sides_digest`. It still requires no forks. |
| Likewise: `EndedFork.DoesNotUnmuteWithoutThePatchThatCameFirst` mutes before the fork | Only read. Sound: its old form asserted a regression, and a new test asserts the opposite. Neither covers an unmute wider than the waiting mute, which is now kept whole. |
| test_osc.py: Desk also lists its replies (ee941fda) | As strict. Ran. |
| api_test compiles control/model.cpp | As strict: no assertion changed. Only read. |
| test_osc.py has a third sender, and expects "lights or sound or video" (47dd5b4c) | As strict. Ran. |
| test_strain.py's test_a_restore_is_answered_beside_the_dead_box is replaced by test_a_restore_with_large_scenes_… (8655020b) | Stricter in its answer (202, where any outcome did). Slightly narrower: it now runs before the large requests load the dead box's mailbox. Both are newer than f7a7247f. Ran. |
| test_strain.py retries a request past its limit on 503 (47dd5b4c) | Slightly looser, and sound: the same words must come, but not at the first try. Newer than f7a7247f. Ran. |
| test_successor_clients.py has a wide stream, and checks which cues are armed (47dd5b4c) | Stricter. Ran: 2 passed, 1 xfailed in 19.49s. |
| program_ports_test.cpp, RefusesABlock…AndAppliesAMute: the mute is dated `kNow + 96` | As strict (ran). That is the first sample read, and all 48 must still be zero. |
| program_ports_test.cpp, ATakeBeginsWithNoTone…: the 5 s tone is dated 6 s earlier | Same assertion, narrower case, rightly (ran). It used to demand silence for any tone set before the first read, which was the bug. LateReader.HearsAToneThatBeganBeforeItDid has the other side (ran). |
| The same test: the ramped mute is dated `kNow + 48` | As strict (ran). No ramp may be heard an hour later. |
| test_takes.py: `Studio(records=True)` | As strict (only read). The default starts the recorder as before, and no assertion changed. |
| Other tests in 8c356359, 5e744406, c8fd4376, 5cecdf06 | No other line is removed or altered (only read). |
| Converting.RecordsWithRightChecksums...: a mangled record may be refused | Ran; passes. Looser, as refusing requires, but the floor is too low: 1,037 of 2,000 convert and it demands 201. Raise it to about 1,000. |
| model_card.cpp: `late`, busy capture, two formats | Read, and ran test_alsa.py; passes. As strict: the defaults and older formats behave as before. |
| test_jack.py: start_jackd passes `--capture 2` | Ran; passes. As strict: no assertion changed. |
| test_migration.py: plant_from takes a show, and puts back `.format-3` copies | Ran; passes. As strict: the default show and readiness check are the same. |
| (15c89a3b): `test_a_random_patch_*` no longer compares `routes` when the store is lost | Ran; passes. Looser than in 98e18771, though new since f7a7247f. Routes are still compared through the scene `now`; their standing is not. List it, with the reason. |

Since then a lost mute is no longer excused after a restart, though no fault is planted there. `show-restored` still rests on the product's own mark.
