# A rack that returned got only 32 unsaved mutes

**Seen.** With the store full, 40 outputs of a rack that was off were muted one by one. Eight sounded when it returned.

**Found by.** An independent test.

**Cause.** Only the newest 32 requests were sent ahead of the store.

**Fix.** An older one is sent too, if it adds an output. They take as many datagrams as they need.

**Test.** `ARackThatReturns.GetsEveryMuteThatAFullStoreHasNotSaved`.

**Cost.** Each sending reads all of a mailbox's mutes.
