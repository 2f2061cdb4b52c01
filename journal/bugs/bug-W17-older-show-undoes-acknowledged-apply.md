# An older show undid an apply that was acknowledged with no show time

**Seen.** A rack that held an earlier apply was switched on, and the plant went back to that. After a first fix, it
still did if the controller had restarted in between.

**Cause.** With no show time a version is its parent's plus one, so any that was numbered by show time outranked it.

**Fix.** A leader numbers its own acknowledged version again, above any that a node brings back. After a restart, it
fetches the node's copy and looks for its last acknowledged apply there. If that is missing, an alarm is raised, and the
store's show wins if that apply had no show time or if most nodes run it.

**Test.** `plant.ShowEdits.AnApplyThatWasAcknowledgedWithNoShowTimeOutranksAnEarlierOneThatANodeBringsBack`, and
`...StillOutranksItAfterARestartOfTheController`.

**Cost.** None.

**Checked.** An independent reader lost the store again before the version was renumbered, and the older show won. Now a
show that most nodes run also wins, with the alarm, when the log knows nothing of its last apply.
Test: `ShowEdits.AnApplyThatMostNodesRunOutranksOneOfAnotherHistoryThoughTheStoreIsLostAgain`.

**Since mended.** The second empty store fetches the older show first: see [histories that numbers cannot order](bug-histories-that-numbers-cannot-order.md).
