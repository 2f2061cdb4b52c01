# Review of the tests and checker rules that changed with live shows and few voters

An independent reader, who wrote none of them, read every change to an existing test, to the checker, to the outside checker and to the swarm,
up to `ac87763`. Was the old test wrong, or overruled by a new promise? Is its replacement as strict? Is any new allowance wider than the promise?

Most verdicts are by reading. For the figures, the reader tightened one rule or a few in a private build, and ran the same seeds with and without.
The reader did not run `make test`. Most changes to tests are sound. The checker is wider than the promises in the places [listed below](#open-findings).

## Tests

| Change | Verdict |
|---|---|
| Existing tests keep every device as a voter, and named seeds keep their nights | Accepted. So most tests, the guide's too, do not use the default voters |
| Founding without a majority, and two tests of the 6 s wait | Accepted. They demanded silence, and now demand more on the same faults |
| A survivor that is cut off: split into cuts of 3 s and 7 s | Accepted. The 7 s cut remains. That the survivor's time goes on is asked only of the shorter |
| A survivor of an earlier founding must play | Accepted, and stricter |
| A sender may no longer restart with a new SSRC | Accepted, since playing it is now a wrong answer. See 9 |
| The digest of a stored table gives way to recorded samples | Accepted |
| Keys leave the show file | Accepted where the test passes a key file. **Not accepted** in five tests (3) |
| No export holds a key; an old disk is compared byte for byte | Accepted, and stricter |
| Shows pin groups, ids and addresses, or declare displays; stored routes follow uids | Accepted. The assertions are the same |
| More control code may allocate in a turn; two more commands of the guide are repeated; a fuzz tape keeps its first turn | Accepted |
| The outside checker counts any voter, and reads sample clocks | Accepted |
| The swarm draws more kinds of night | Accepted |
| A swarm night may end with clocks still slewing | Accepted, once it was limited to nights with few voters |
| The swarm's nights with show edits were narrowed after failures | **Not accepted** (1, 7) |

## Checker rules

| Change | Verdict |
|---|---|
| `play`: a route that never played | Accepted. It covers the show's own routes, on a path with no fault at all. A route that the crew removed is not owed while an end has no time |
| `play`: ends over 250 µs apart, until joined for 2 s | Accepted, but 2 widens it |
| `play`: a slewing output excused the gaps of its whole device | Mended. In a forged run it had excused 1,726 packets |
| `play`: a packet that is late at an early output | Mended. A fault must have delayed it |
| `play`: renumberings are found at one more instant; "twice" is judged within one life of the sender | Accepted |
| `gaps`: two routes may both report the packet in which they switch | Accepted |
| `time`: a false declaration | Mended. A true one could switch `time` off, and so could a false one among the followers of one leader |
| `time`: a cable that was falsely accepted excuses half its delay | Accepted |
| `align`: any two outputs, once joined for 2 s | **Narrower than promised** (2, 4) |
| `align`: samples are compared within one life | Accepted |
| `slew`: one step after an order; a commanded change is no move | Accepted |
| `status`: a time to play by | Mended. Any grandmaster now counts |
| `status`: a handover excuses less; time to slew after a provisional time is confirmed | Accepted |
| `status`: over one bad stamp in 1,000 makes a path unsound | Accepted, like heavy loss, though the promise does not name it |
| `election`: a switch that no acknowledged apply added need not follow | Accepted |
| `ack`: a save beside an armed change; a timed request with no reply | Mended. See 8 for what is left |
| `ack`: a scene's sample, near two times | **Wider than needed** (5) |
| `ack`, `keep`: applies, spares, other files, lost stores, and a box that returns under a new uid | Accepted, but for 8. None changes a run without such events |
| Bounds: the course of a leader that dies just after its slew | Accepted |
| Bounds: the leader's sample clock or its clock | **Wider than needed** (6) |

## Open findings

1. **The swarm avoids a case that fails.** A controller boots with another file only on a kept store, after 4 s, when the whole plant started together.
   With applied files on any store at any time, 4 more of 200 seeds failed at `7025e55` (`--edits` 9200014, 9200034, 9200101, 9200107), three with
   a route that nobody asked for. The reader did not find whether the product or the checker is at fault. The swarm should draw these nights.
   *Closed:* `--stores` draws them. [Both were at fault](controller-stores.md).
2. **Closed** ([how](neighbours-in-line.md)). `align` left out parts that a faulty path joins to a grandmaster, which hid 288 µs with `kernel` stamps between machines.
   It also gave a stream 2 s more when its sender was renumbered, which hid 7 and 9 ms. Both exceptions are gone, and the product is mended.
3. **Five tests lost their key** (since restored, as this reader asked): two in `test_failover.py`, two in `test_console_failover.py`, and `test_nmos_discovery.py`. The first four are
   fault tests, whose workload must stay. They should pass `--key`.
4. **Closed.** A marked output could be out of line without limit while its sender was not soundly joined to it, and got 4 s beyond its time to slew.
   It now has the time to slew from 2 s after the renumbering, and only if it had been sounding.
5. **Closed.** A scene's sample was not judged for 10 s after a renumbering, and any receiver could miss it while any two devices were 250 µs apart.
   It is now 2 s, and only a receiver whose own time is far from the scene's may miss it.
6. **Closed.** A bound passed against either the leader's sample clock or its clock. The clock now counts only within a sample of the sample clock, or within what is left to slew while that is slewing.
7. A night with spares ends with one more apply, which would repair a lost `replace`. Without it, no more of 200 seeds failed.
   *Closed:* `--stores` has no such apply. Its crew repeats only [a `replace` that was not acknowledged](controller-stores.md#spares).
8. An acknowledged armed change need never happen if an edit of "the route on this output" came just before or after its time. An unacknowledged timed
   recall may bring any form that its scene has ever had. A route whose stream takes a form that the lab did not foresee may be silent.
   *Closed:* all three now break a promise, and each has a planted violation.
9. **Closed.** No test seemed to restart a foreign sender with a new SSRC. The `ForeignRestart` tests do.
