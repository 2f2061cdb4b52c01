# Two clocks said holdover while over a sample out

Both were found by the swarm, as echoes that no output marked.

| Night | Cause | Fix | Test, in `TheSwarmFound` |
|---|---|---|---|
| 6100739: 30 µs | A link had a steady delay of 41 µs. One early stamp cancelled all but 0.7 µs of it, so that exchange seemed the best for seconds. The model took 20 µs and 20 ppm from it, with a doubt of 0.5 µs. Only a stamp that cancelled the whole delay had been guarded against. | The first exchange that is shorter than a steady delay teaches nothing. | `AnEarlyStampOnADelayedLinkMovesNoClock` |
| 1700200140, with seed 30: 100 µs | A grandmaster with jitter on its cables led with a poor time, and every device pledged, so that became show time. A switch behind a lossy path kept its own older course, which the poor estimate did not contradict. It then led with that course as if it were still within microseconds of show time. | A kept course takes on any large error that a later leader inherited. | `ACourseKeptThroughAPoorLeadersTermGivesNoHoldoverAtOnce` |

**Cost.** A delay that truly shortens is learned one exchange later. A leader that continues such a course waits up to 2 s for its first holdover.

**Open.** The second night still echoes on some seeds, but marked: see [the rare nights](bug-rare-nights-with-no-edits.md#open).
