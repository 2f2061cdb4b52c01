# An old route that waited for its successor fell silent at an apply

**Seen.** An output played `mix` while it waited for a swap to a sender that was off. An apply widened `mix`, and the output was silent.

**Cause.** The receiver's table no longer named `mix`, so nothing told the receiver of its new format.

**Fix.** An apply counts the streams that a receiver says it plays. While the apply is being proved, the table describes those too, and the
receiver refits the old route to its stream.

**Test.** `ShowEdits.AnOldRouteThatWaitsForItsSuccessorPlaysOnThoughAnApplyAltersItsStream`. **Cost.** None.
