# An apply that waited for its keepers stopped every patch and gain of a rack

**Seen.** Two keepers of three lost power just before an apply that added one route. Until they returned, that rack took no patch and no gain on any output.

**Found by.** An independent test of the core.

**Cause.** `Applies::note_changes()` marked the whole receiver, as it does one that is to be removed.

**Fix.** It notes the outputs that the apply patches, and the streams of its routes. Settings pass, and so does a patch of other outputs that leaves room on the links for those streams.
The receiver's fired cues stay open as before.

**Open.** These are still `unavailable` at that rack until the version commits:

- A patch or a lock of the apply's own outputs, and so a scene's save or recall, or a restore. A version enters a mailbox only once it has committed, so these would run ahead of it though they follow it in the log.
  A saved scene would lack the apply's route, and a recall would have it patched on top, or end it `superseded`. Letting them through was judged from the code, and not tried.
- A patch that brings the rack another stream, if the apply adds or alters a stream. The running show cannot say how much room that will take.
- Any patch of a rack that the leader has never heard, since it cannot know how wide the routes are.

**Cost.** None known.

**Test.** `AStuckApply.StopsNoGainAndNoPatchOfOtherOutputs`, and `KeepsItsOutputsAndItsRoom` for what must still wait. What is open: `tests/bugs/stuck-apply-stops-a-racks-scenes`.
