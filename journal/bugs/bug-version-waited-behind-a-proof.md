# A version waited behind a proof that could not come

**Seen.** A starting rack took a reset 150 ms after it could have, and its route lost 51 packets to the stream's new identity.

**Found by.** The swarm (580000871). The night had held on 0.2.0, by its timing.

**Cause.** An edit gives one that it would overwrite 150 ms to be proved. The reset was behind such an edit, and its sender had moved on, so no proof could come. Each edit of a backlog could cost that much again.

**Fix.** No edit waits for a proof while a version that alters one of the table's streams is queued.

**Test.** `Editing.NoEditWaitsForAProofAheadOfAVersionThatAltersAStream`.

**Cost.** An edit that is overwritten just ahead of such a version can end `superseded`, where it would have been acknowledged.
