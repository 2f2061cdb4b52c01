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
