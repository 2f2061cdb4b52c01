# A late copy of an acknowledged save is superseded after a restart

**Seen.** A save was acknowledged, and the store was lost. A late copy waited for an absent receiver that was not in the scene. The controller restarted, and the save was `superseded` once that receiver was heard. The scene was whole.

**Found by.** The last check of the promises.

**Cause.** By reading, `Ledger::adopt` turns away the inherited part at that receiver as out of date, though the others' receipts show a whole first try.

**Fix.** It went with the old control plane (`ceeb6183`). Its case of `c984229` passes unchanged.

**Test.** `Mailboxes.ALateCopyOfASaveKeepsItsOutcomeThroughALostStoreAndARestart`.
