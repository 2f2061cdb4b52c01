# An armed change of delay undid later patches

**Seen.** A delay was armed. Its output was then swapped to another stream, and that was acknowledged. At the armed time the old
stream came back. So did a route that had been removed.

**Cause.** A swap, a delay or a removal was resolved when it was armed, and the cue kept the whole route that it came to. The
checker allowed that.

**Fix.** The cue keeps its edits, and the controller resolves them again with each version of the table (`resolve_cues`). An edit
that finds no route at its time does nothing, and its request is `superseded`. The checker now allows only the route at the cue's
time.

**Test.** `Words.AnArmedDelayKeepsTheStreamThatALaterSwapBrought`, and the three after it.

**Cost.** A new field in such cues. A device of an older build refuses a table that has one, and the request stays `pending`
there.

**Checked.** An independent reader gave two racks the same random swaps, delays, recalls and withdrawals, armed or not, while one
came and went; it held. Without the edits in the cue, `ShowEdits.AnArmedSwapKeepsTheDelayThatItsOutputIsGivenJustBeforeItsTime`
fails, and without their refitting, `ShowEdits.AnArmedSwapDoesNotBringBackAStreamThatAnApplyHasRemoved` does.
