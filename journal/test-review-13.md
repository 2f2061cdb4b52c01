# The thirteenth review of tests

Model-labelled, by a reader who wrote none of these changes. It covers each test and checker rule that changed after `004b0250`, and four earlier commits that had no review.
**Two rules were too wide, and are narrowed.** The others are as strict as those that they replace.

## Too wide

| Rule | What passed | Now |
|---|---|---|
| An apply that gave way may be acknowledged once something else has replaced what it left | It left an unseen delay, a swap then changed only the source, and the apply was acknowledged with that delay still playing. A planted night passed | Source and delay are followed apart |
| The promise check's late withdrawal | Any withdrawal whose answer came after the change was due, though it was sent seconds before and no fault held it up | It must have come in the last 0.2 s, or amid a fault |

The first still cannot follow a backup source that an apply left beside a route or a delay, since the model does not keep who set a backup.

## As strict

| Change | How we know |
|---|---|
| A dropped mute, a founding, `can_undo`, a run of captured packets, an old disk's ids, a retry after time went back, added voters | Each has a plant in `test_check_narrow_rules.py`, and we read that it fails for the stated reason |
| A forced apply may be refused late | It had plants for a box that ran the version and for a table that took it. New: a client that had it confirmed, and an apply that was not forced |
| A moved box's latency, and a former name | Both ask more than before, and have plants |
| `half_a_request` | New: five wrong answers are planted in `test_promise_rules.py`. Under its six clients both late racks always count as patched |
| `078244b9`: no level is owed before a rack first sounds | New: a level that comes 10 ms after the first sound is caught, on a kept disk and on an empty one |
| `863fe30f`: a sound is dated by its firing | New: an old disk that sounds where a keeper could have warned it is caught |
| `5b96bab9`: a restore may supersede a mute | `can_undo` has replaced it, and is narrower |
| `c77e22d8`, and the last packets before a power cut | Both have plants. The silence is still judged, by `patch.py` |
| The swarm's fourth round and its last voter | By reading: the first is narrower, and the second only leaves out a file that is refused |
| What the installed rehearsal added to the checker | Figures only. One rule now applies to that world too |
| Eight seeds left `seeds.txt` | Each passes when replayed. Nobody knows why 582000289 does |
| `test_rack_program.py` allows `fabric` | The switch is in the product now. The test now also forbids `installed` |
| What changed up to `d8e576d4`, while this review ran | By reading. A lane may now call `futex`, but only from `wake_event` |
| The deploy tests, the pacer's, `turn_probe.py` and a card that loses less than a period | By reading: each asks as much as before, or more |

## The three `Words` tests

They now send one request for each rack. We broke the product in three ways, and ran the new tests. For the two that passed, we ran the old tests too.

| Break | New tests | Old tests |
|---|---|---|
| An edit takes no account of when it was accepted | The second fails | Not run |
| Overdue cues fire as they are taken | All pass | All pass |
| A scene moves past an armed change | All pass | All pass |

So nothing was lost. But the first and third tests no longer fail without the guards that they were written for, and had not for some time.

## The two `ForeignClocks` tests

They wait 13 and 14 s for the alarm, where they waited 5. The rule is that it comes before any sound is lost. So we drew 216 senders:
six latencies from 2 to 20 ms, drifts of 20 to 200 ppm, packets of 0.25, 1 and 4 ms, with and without a claim of show time.

| Senders | Result |
|---|---|
| 195 | No gap came until at least 1.1 s after the alarm, and 2.9 s at latencies of 3 ms and more |
| 18, with packets of 4 ms at a latency of 4 ms or less | They cannot play at all |
| 1, at 2 ms and 100 ppm | The alarm came 0.1 s before the gap |
| 2, at 2 ms and 200 ppm | The gap came first, within 2.6 s of the drift's start |

A trend takes 3.5 s to show, as it did before the change, so the last row is no regression. The manual now states it.

## The last changes

Model-labelled, by a second reader who wrote none of them, and by reading alone: no fault was planted. **One excuse is too wide, and is a known issue.** No failing test was eased so that it passes a wrong answer.

| Change | Verdict |
|---|---|
| Frames that a switch drops for want of carrier are a fault's harm | **Too wide.** In the sim only an event takes a carrier away. On a memory port the node does, and a switch keeps its memberships for 60 s, so a node that unplugs itself is excused. A first start is not, since nothing has been joined. The cure is to count such a drop only during an event on that link or its ends, and the start that follows. Not built |
| A stopped control thread records a lapse at 440 ms | As strict. The product really lapses: the lanes mark their blocks from `unlocked_from`, and a program's `lock_state` goes by the same limit, with no help from control. `align` reads the lanes' own marks. A grandmaster gets no such record |
| `host_stall_ms` is sampled every 1 to 4 ms | No verdict reads it. It can be short by that much, as the manual says |
| A restarted process has 120 s for its first turn in lockstep, not 20 | As strict. That is the limit of a first start, a hang is still killed, and later turns keep 20 s. Rig time stands still meanwhile |
| A card's out-of-step mark outlasts its jump | The test waits 400 ms longer for the mark to clear, which follows a change of the product towards caution. A new test asks for two samples whenever it is clear |
| The stall test allows the stall, two periods and the filter | A new test, widened after it failed, so the bound describes the product and is less than the test's name says. It still asks for one jump and the same delay, and the old code's 12,209 frames are far beyond it |
| The foreign standby test's lag is 1.2 ms, not 2 | Only for packets of 35 samples, which complete ours up to 0.7 ms later. Packets of 48 and 12 keep 2 ms. The disabled test that it replaces had 48, and one seed where there are now 120 |
| A gap test counts 31, not 32 | Right: the fault lasts 31 ms of 1 ms packets, as its neighbour's 20 ms give 20. It is still an equality |
| `turn_probe.py` takes `WakeEvent`'s futex as a wait | As strict. It is allowed only from that file, and stands where `ppoll` did. The list of what may allocate became narrower. No limit in `test_turn_work.py` moved |
| The pacer's tests | Every old expectation stands |
| The deploy tests run on trunks | As strict there. Of the restarts, only the two that concern overlays still run on them, and `test_strangers.py` does not. That a stream crosses only where it is wanted is asserted on overlays alone |
| `power_off` kills the switches too | Harsher. One test starts red's hub again, since the bridges that it replaces used to stay up |
| `..._has_lost_the_was` renames only `name` | The same test: the wider replacement would now rename its jacks too |
| `test_strangers.py` plugs the false controller into a dead rack's jacks | As strict. The switch gives it that rack's address, so only the keys stop it |
| The Stenholt placement declares 10G | The same assertions. Full width does not fit the default, which is now refused, and has an upgrade step |
| A planted `acknowledged` for an apply that left a lost patch expects other words | As strict. The same forgery must still be caught, and the complaint now names the output |

The lapse has two gaps. Its new test reads only the records, and the engine's test sets `unlocked_from` by hand, so no test follows a stopped control thread to the marks.
And a controller shows the last report for 1.6 s, which is now a stated limit.

**Two wrong answers of overloaded runs stay open.** Both came at `0a91343d`, at full size, with control threads starved for up to 18 s.

- Two devices were 1.87 µs apart, and both said locked. The missing lapse would explain it, but that run was not judged again.
- A console's clock moved 402.70 µs within a millisecond. No commit or page explains it, and the lapse cannot clear it, since that writes only a status.
  `RecordMerger` dates a starved thread's records late once another's pile up, and a reading that is dated late looks like a step. That is only a guess.
