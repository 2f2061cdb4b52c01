# A retry whose outcome the keepers had skipped a rack that lacked it

**Seen.** A patch of three racks was retried after a lost store. The store was lost again, with one rack's disk. The next retry was `acknowledged`, with no receivers and no sample, and that rack stayed silent.

**Found by.** An independent test of [the fix that made it](bug-two-stores-gave-one-retry-two-outcomes.md).

**Cause.** That fix left the first retry's outcome with the keepers. Their answer came before the racks' receipts, and they keep only the outcome.

**Fix.** A retry that they have as `acknowledged` or `unprotected` goes the way of any other, and is answered from its receipts. If those would give another outcome, or it would now be refused, the keepers' outcome is told. A copy with no ticket, whose receipt no rack has, still starts nothing.

**Cost.** Such a retry needs the new ticket, and waits for its racks, as others do. It stays `acknowledged` though a rack that lost its disk can no longer take it. One that the keepers have as `superseded` still goes to no rack, and lists none.

**Test.** `ARecordedSuccess.*`.
