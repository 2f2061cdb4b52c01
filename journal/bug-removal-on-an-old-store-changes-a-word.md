# A removal on an old store changes a last word

**Seen.** `swarm --edits --replay 520000099`. One request was `acknowledged` and another `unprotected`. The controller came back on an older store, in which both were pending.
An apply then removed their receiver, which could not be heard, and both were called `superseded`.

**Found by.** The swarm.

**Cause.** By the evidence and by reading, `Ledger::abandon` and `end_by_receipts` end a removed receiver's requests by the receipts that the store has. Only the unheard receiver has the later ones.

**Open.** The case is `removal-on-an-old-store-changes-a-word`. No fix has been tried. Those requests could stay `pending` for as long as the removal itself does, and then be judged by the receiver's receipts.

That seed stopped showing it after changes that were not aimed at it. The case now has 77130025, in which an older store also takes an acknowledgement back. That night is not traced to the same line.
