# Limits that were eased

## The problem, and how we knew

A failing fault test must be answered by mending the system. Some commits changed the test instead, often in a commit about
something else. We compared every removed line of `tests/`, `scenarios/`, `shows/` and `src/audit/` with the added lines of its
commit, and kept the pairs that differ only in their numbers. That gave 59 lines in the whole history. It misses a test that was
rewritten, so we also read the commits that a review had named. [The audit](outside-audit-records.md#tests-that-were-changed-after-they-failed) lists what earlier readers restored.

## Restored

| Commit | What was eased | Now |
|---|---|---|
| 19d9d9b | A handover excused a lost lock for 2 s, and before that for none | None, where every device votes and is there. This showed a fault: see below |
| 7442efa | The stock election's leaders were checked from 4 s, and not from 2 s | From 2 s. It passes |
| c6597a6 | A listened output needed 5 s of sound, and not 10, to suit a new test of 8 s | 10 s. Only that new test asks for 5 |
| b38c52c | Old leaves were replayed with 50% or 80% of IGMP lost, and no longer with all of it lost | Both tests are there. The old one passes |
| b38c52c | The hostile cable no longer replayed a message that it had lost | It does again, at all three rates of loss. It passes |
| 99d49eb | `headliner` went from 14 s to 10, from 120 edits to 80, and from a scene that changes 25% of routes to 5% | As it first was. Every promise holds on 6,000 devices, with little media and at full load, and all 122 requests are acknowledged |

## The handover

Without the 2 s, one test failed: twelve handovers, 700 ms apart. Every device went to holdover for about 0.4 s at each, with a
bound of only 270 to 440 ns. A voter that answers a new leader pledges not to say locked under another for 500 ms. The next
grandmaster did not wait for those pledges to end. It does now.

Seeds of 12 in which any device lost its lock, with the worst total in device-seconds. Every device votes:

| | Two rooms, 12 handovers | Club, 12 | Towers, 12 | Towers, 1 |
|---|---|---|---|---|
| Before | 12 (17.9) | 12 (89.7) | 12 (431.9) | 0 |
| Wait until the successor has followed the leader for 1.375 s | 0 | 0 | 0 | 0 |
| The same, but take over at the order and not at the next Sync | 0 | 0 | 12 (4.7) | 5 (1.7) |
| Wait until 625 ms after the leader last told of an inherited error | 0 | 9 (25.3) | 5 (110.3) | 0 |
| The same, and also while the leader waits for its first votes (chosen) | 0 | 0 | 0 | 0 |

The second row was our first choice, and was wrong. It also held back a grandmaster that had just been plugged in under an old
leader, and another test caught that. The fourth let an order through in a leader's first 500 ms.

**The 2 s stay while any device is away or is no voter.** A new leader drops its inherited error early only when every device
has pledged. Otherwise it carries the error for 750 ms, and far devices truthfully report a bound over 500 ns. With three voters,
one handover cost a lock in 12 seeds of 12 in the towers (16.6 device-seconds at worst), in 1 in the club and in none in two rooms.
The promise gives 10 s.

With the chosen rule and the stricter checker, 2,000 fresh seeds of the swarm held. With the second row, 1 of another 2,000 broke
`status` at a cold start (914000438), exactly as it does without any of these changes.

## Justified

| Commit | What was eased | Why it stays |
|---|---|---|
| 6f1d124 | An ordered takeover had 200 ms, and not 100 | The successor waits for its next Sync, up to 125 ms. Taking over at once is the third row above, and costs locks. The test now gives 130 ms |
| 99d49eb | A request may hold 50,000 edits and 8 MiB, and not 20,000 and 4 | These are the product's limits, raised for ten sites. The tests still probe beyond each |
| 31a890c | A route has 305 ms to begin, and not 205 | A booting device waits up to 100 ms to see its streams on both legs before it patches. The limit is that wait plus the route's own 200 ms, and it was 450 before |
| 5c8c06c | A cut lasts 12 s and not 6, and each later time in its two tests is 6 s later | A founding had begun to wait 6 s for missing voters, so the short cut no longer caused the second founding that is tested |
| 2693cb9, ee57359 | A tie line had 2 s and then 12 to recover from a stall, and not 1 | 580fabf restored the 1 s. The 3 s are for a harder case that was added later |
| 26326a2 | Two events of `three-nights` moved | The commit gives no reason, but neither fault is shorter, and the site's power cut takes more devices |

The other lines belong to tests that became stricter, to fixtures, or to wall-clock tests, whose limits `make realtime` keeps.
