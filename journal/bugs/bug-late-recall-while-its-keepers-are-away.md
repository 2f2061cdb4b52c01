# A late copy of an acknowledged recall ran again, if most keepers of its mark had been away

**Seen.** A recall was acknowledged while most devices were away. The store was lost, only those were heard, and another receiver was saved into the scene.
A late copy switched that receiver, over its acknowledged route.

**Found by.** A reviewer of the fix for [P3](bug-P3-retried-recall-runs-again.md).

**Cause.** A new leader waits for most keepers of marks, but the acknowledgement waited for none. Nothing that the new leader hears tells such a copy from a new recall.

**Fix.** The scene switches at once, but its last word waits until half the keepers have saved its mark or its receipt. If they cannot, every receiver of the show is given
the mark, and that will do instead. So stage boxes with no power hold up no scene.

**Test.** `Words.ALateRecallDoesNotRunThoughMostKeepersOfItsMarkWereAwayForItsFirstTry`. `WordsWithStageBoxes.*` guards the other side.
That test and `ALateRecallQueuedForUnheardRacks` began by expecting `acknowledged` with most devices away, which was the bug. They now expect the switch, and `pending`.

**Cost.** A scene request is `pending`, though it has taken effect, while most keepers and a receiver are away together. While most keepers are away, it writes every receiver's table.
Each scene request adds one short-lived record to the store.
