# A restore or a sheet stayed half done, with no outcome; or was acknowledged without its labels

**Seen.** Its show was in force and its client had gone. The controller restarted, or any other request came first. The patch was never sent, and the log never had the request.
Separately, a sheet whose edit of the show lost to another version had its patch acknowledged, with no label.

**Found by.** An independent check of clients' records, and by reading.

**Cause.** The patch waited only in memory. A `superseded` edit counted as in force, though that is also the outcome of a version that never committed.

**Fix.** The store holds the patch, in the same commit as the edit, and any leader of that store sends it. Requests for other receivers do not stop it.
One for its own receivers, or another apply, ends it as `superseded` once its client has been silent for 5 s, since the patch would undo later work.
A new leader first hears the patch's receivers, and a store that proves old drops it. A request whose edit was lost ends `superseded`.

**Cost.** The patch is written to the store twice, if the show differs.

**Test.** `HalfDone.*`, `test_so_does_one_whose_controller_dies_too`.

If the store is lost between the steps and the client has gone, no copy of the patch is left. Its client was last told `unavailable`, and a look-up says that it is safe to send again.
