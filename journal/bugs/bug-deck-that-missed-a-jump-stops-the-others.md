# A sender that missed a jump of show time stops or moves the others' files

**Seen.** One deck was off while show time jumped back 37 s. The other restarted, and played on from its saved place. The first started within 4 s of that, and both fell silent. After a jump forward, both skip by the jump.

**Found by.** An independent test of [the last fix](bug-playback-forgets-a-jump.md).

**Cause.** Among senders of one age, `best_placed()` prefers one whose command has lapsed, and then the one that has moved least.

**Fix.** A place now counts its jumps, and keeps the show time at which its command lapsed. Among senders of one age, one that knows of fewer jumps than another has on its disk gives way.
It does not if it lapsed at a time that those jumps cannot explain: then the other missed a cold start, and all would play an old command again.

A sender also reports before it has any time, so the leader can tell a spare its place ahead of its first sample. A jump of over 500 ms is passed on at once, since the two reports' times show whether both have had it.

**Cost.** A few bytes in each report. A sender that missed the jump and starts over 4 s before the one that knows still decides, so that nothing that has been playing is moved.
A sender that gets its time before the leader's answer is out of step until its next report.

**Test.** `FileClock.ASavedPlace*`, `ASpareIsToldOfAJumpBeforeItHasATimeToPlayBy` and `ASenderThatStartsJustAfterAJumpIsToldAtOnce`.
