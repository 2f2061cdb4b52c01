# A slip played samples twice

**Seen.** With blue 2 ms behind, each slip of a foreign stream repeated 96 samples.

**Cause.** A slip gave the later leg's old copies new packet numbers, and only packet numbers were guarded.

**Fix.** After a slip the stream resumes after the newest timestamp that came in time, unless the sender has started
again.

**Test.** `ForeignSenders.ASlipDoesNotPlayTheLaterLegsCopiesAgain`.

**Cost.** None.

**Checked.** An independent reader read the fix and ran its case again, with no new variation; it held.
