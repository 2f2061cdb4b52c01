# An apply that had given way still took a route from its receiver

**Seen.** An empty store took an apply that dropped a route, and issued the table. The apply then gave way to the show that the other nodes had, and was
`superseded`. The table was sent all the same.

**Cause.** Only the parts that were still queued went with the apply.

**Fix.** Until an apply is acknowledged, each ledger that it touches keeps the routes and scenes as they would be without it. The crew's edits go into both.
If the apply gives way, that copy becomes the next version of the table.

**Test.** `plant.ShowEdits.AnApplyThatGivesWayIsTakenBackFromTheTablesThatItHadChanged`.

**Cost.** A new field in a ledger's record, which doubles its size while an apply waits.

**Checked.** Fresh swarm nights found that the copy could describe a narrowed stream beside a wider route, and the store then did not open.
Test: `ShowEdits.AStoreOpensThoughARouteWasEditedWhileAnApplyThatNarrowsItWaited`.

**Checked.** An independent reader tried armed changes, and it broke: one whose stream the apply had removed stayed empty, and ended `superseded`.
The copy now has the armed changes too, and each that has not switched yet is made whole again.
The test is `plant.ShowEdits.AnApplyThatGivesWayPutsBackWhatItTookOutOfAnArmedChange`.
