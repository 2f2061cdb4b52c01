# A swap was made at one receiver, and was impossible at the other

**Seen.** The store was lost while an amplifier, whose route had been removed, was off. A swap of that and another was made at the other alone, and called `superseded`.

**Cause.** The absent receiver's part was checked against the show file's routes.

**Fix.** A swap or a delay for several receivers is `unavailable` while one is unheard, unless the leader before had seen that one hold the store's
table, and no device has shown the store to be old. An old copy that differs only at the absent receiver cannot be told from a sound store, on which
the request must go ahead. There the word is still `superseded`.

**Test.** `Words.NoRackCarriesOutASwapThatWasCheckedAgainstATableThatTheStoreHasLost`.

**Cost.** Such a request waits for a receiver that this store has never heard. The crew can send it for the others alone.
