# Neighbours on a transparent switch echoed when its trunk was faulty

**Seen.** Two amplifiers on one transparent switch fired up to 690 µs apart, marked. `--harsh` 251080011, 281780058 and 372780140 broke `align`.

**Cause.** On such a segment each follower measures only the master. Behind a fault neither had an accurate link, so they shared no [course](../neighbours-in-line.md).
A follower would relay only with a good time. And it spent 0.75 s on each relay that was behind a delay too.

**Fix.** A follower whose link to the master cannot carry a course relays even a poor time, after any that has a good one. A relay whose first round trip is over 10 µs too long is
given up at once. In a crowd, the follower that sets a poor course may send it.

Two more causes showed in other seeds. In 351080007 a device began on show time while its neighbour still slewed to it: a slewing node now always sends its course, and a node that starts begins on that.
In `--harsh --unseen-delays` 772000258 three nodes followed a slew for 200 ms too long, because its next issue did not reach them: a course now says when its slew ends.

Four more were found on the way:

| Seed | Cause | Mend |
|---|---|---|
| `--harsh` 281780058 | Two followers each preferred the other's time, and swapped at every message | One that has just followed us comes last for a pulse |
| `--harsh` 91100060 (`status`) | A relay was kept whose Announces came and whose Syncs did not | A silent or troubled relay comes last, and a sound one is kept |
| `--harsh` 102130011 | Bad stamps had left a shortest round trip far below zero, so no link looked accurate | Such a shortest is ignored |
| `--harsh --meet blackout` 777000141 | The other leg's opinion pushed a poor estimate just beyond its bound, and it displaced a good one | No opinion is added while the good one is better |

`--harsh` 381560026 (`status`) declares no stamp noise. Round trips through its transparent clocks moved by up to 150 ns, so most links counted as troubled, and votes came too late through
the relays. We take the cause to be residence times, measured by free oscillators, but did not confirm that. Such a link now allows for at least 20 ns of noise.

**Test.** `CommonCourse.IsSharedAcrossATransparentSwitchWhoseTrunkIsFaulty`, `IsFoundSoonAmongRelaysThatAreMostlyBehindLongDelays` and `GivesADeviceThatStartsItsNeighboursSlew`;
`SampleClock.EndsANeighboursSlewThoughNoFurtherCourseComes`.

**Cost.** More timing messages on a segment whose master fails, and during a slew. A course is 16 bytes longer; an earlier build ignores them.

**Checked.** An independent reader reran the case of C6, and it held. `--harsh` 371360057 had [two other causes](bug-course-kept-from-an-earlier-leader.md).
