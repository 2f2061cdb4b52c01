# Test review 15

Model-labelled, by a reader who wrote none of the changes. It covers every test and checker rule that changed from `a3133a54` to the release, three earlier changes that had no second reader, and the skips that were added since `a2dd138d`.
**One allowance was too wide, and is narrowed. One checker rule and two skips are somewhat wide, and stay.** No other test was loosened.
Nobody else has read the two changes that this review made to tests. Both only add checks.

## The checker

| It now allows | Judged | Why |
|---|---|---|
| A reset does not wait for a rack that is named as off | Deleted, so stricter | The product waits now, and an early acknowledgement is planted |
| A route that plays on under a waiting swap loses its channels to a version | Sound | Only the channels that the version cuts. The other route's silence is planted |
| A retried apply is matched with its later version, if a keep joined both | Sound | It chooses which version is owed, and excuses nothing |
| An apply owes no change of an earlier one that is still pending | Sound | The earlier one is owed at its own acknowledgement, which is planted |
| After a lost store, a version that would undo a later request waits for the crew | **Somewhat wide** | For a live save or a recall, any stream that the version cuts counts, used or not. So does a request that ended `unavailable`. It matters only once the product has declared a fork |
| A route with no stamps keeps its pause, if the latency then fell | Sound | It is bounded by that fall. Only a seed tests it |
| "Never played" leaves out the time of a lost feed | Sound | That time comes from the true faults, and is empty outside the sim. Planted |
| A node that is added again has no settings until its first table | Sound | Only default settings, and only while its file's routes are allowed. Planted |
| A node has a new uid if the earlier version lacks it | Sound | The files must lack it, and its box must have said both uids. The restart that this also excuses has no planted fault |
| A picture may go by its sender's numbering at its deadline | Sound | That instant lies within the 400 ms that were allowed |
| The promise check takes a joined entry of the show log for its gaps | Sound | The entry must count every reported packet in its range. It would not notice one that counts too many |
| An exported route with no `channels` takes the rest of its stream | As strict | It is the documented default |

The split of the table's replay changed only signatures, and the renaming changed no number or operator in a test.

## Tests

| Test | Judged |
|---|---|
| `awaits_own_work`, in `turn_probe.py` | **Too wide.** A controller's turn may wait for its long work, but that thread was not probed. A sleep that was planted there passed. The probe now ends a process whose long work syncs a file or sleeps, and the test makes an apply. Other blocking calls on that thread still pass unseen |
| `test_an_old_disk_may_not_sound_where…` | As strict. Every older table now differs from the last, so the planted fault shows at any draw |
| `test_the_last_packets_before_a_power_cut…` | As strict. Only the stream's name is taken from the run |
| `AFeed.NeverPlaysItsLastSecondsAgain` | As strict. Its old input was new sound, and no replay. It now has a true replay, and checks the state too |
| `GapPace…`, `APacerWithLatencyToSpare…` | As strict. Each expects a behaviour that was changed on purpose, as exactly as before |
| `AFilter.GivesThePlainSumForEachOutput` | Stricter: two channels, with the same tolerance |
| `EveryKindOfRecordIsDocumented`, and the test of recorded schemas | As strict. Each reads a second file, to which its subject has moved |
| Night 766000480 left `seeds.txt`, and two other expected failures went | Each cause is mended, and has a small test |
| Skips for VXLAN, root, AES, namespaces and a child's descriptors | Sound. Each asks the host |
| The skips in `packet_ring_test.cpp` and `test_a_switch_that_falls_still…` | **Somewhat wide.** Each asks the product: whether its ring opened, and whether its switch got real-time priority. A bug there would be a skip |

## Documented behaviour that changed

Four changes alter what a script or a crew could rely on, and each has an upgrade step: a reset with `--switched-off` stays `pending`, the show log joins gaps in a storm, an export leaves out defaults, and a direct patch of a drifting stream is refused.
The manual was changed to fit the product twice. A guest's mute that has passed an edit of the show can still get 403, and a restore mutes a whole rack that it has not heard.

## Trying to break the changes

| Tried | Found |
|---|---|
| 240 fresh nights from 790000000, with `--edits --outputs --mutes-ahead --armed --restores --backups --ranges`, before the renaming | None failed. An earlier run of those seeds at idle priority was stopped before it gave a result |
| Five storms on the rig: 32 routes at 25% loss for 5 s, alone, with a swap, with a frozen or restarted controller, and with a rack's power cut | Each entry's count was exactly the packets missed in its range, and the sums matched the evidence. The power cut took the last 202 packets of 16 routes, and the log said that the end was unknown. A controller that was frozen for 1.5 s said so too, for 32 outputs, though nothing was lacking |
| A reset with a rack off, then a patch, a mute, a label, a backup and a restart of the controller | None waited for the reset, which was acknowledged when the rack returned |
| Reading the joining of gaps | A joined gap that had grown was logged with a range that overlapped its first part. Mended |
| Reading the review of a fired cue | A recall kept its note of a locked output after an earlier unlock had gone beneath it. Mended |
| Reading the `code`s | No retry or button lost its cause. One reason that mentions `show keep` has no code, so that advice may appear twice |
| The report of breaks, in 15 nights on the rig | Two blamed healthy racks for the last packet of a backlog, and one gave 53 ms for a freeze of 300. Its page kept a show's name as text. It [stays set aside](why-it-crackled.md) |

## The known issues

All 54 expected failures still failed, after the renaming. The test that compared them with the list looked one way, and only at `tests/bugs`. It now covers the black-box tests, and both ways.
Three rows named a file, and now name their tests. Two issues that had no test have one: a foreign stream in fragments, and the sockets of a killed launcher.
The others under "Without a test" need a slow host, an old build, or a case that nobody has rebuilt.
