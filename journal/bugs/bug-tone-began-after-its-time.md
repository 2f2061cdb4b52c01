# A tone began after its time, once the controller was back

**Seen.** A tone of 2 s, asked for while the controller was stalled, sounded in full 7 s later.

**Found by.** An independent test.

**Cause.** Its time ran from when the leader took it. Only mutes had an age.

**Fix.** The command states its age, and the leader takes that off the tone's length. If nothing is left, it is `superseded`.

**Test.** `Settings.AToneThatWasDelayedOnItsWayToTheLeaderHasOnlyTheRestOfItsTime`.

**Cost.** None.
