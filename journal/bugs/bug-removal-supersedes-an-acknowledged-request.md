# An apply that removed a receiver turned an acknowledged request into a superseded one

**Seen.** A recall was acknowledged. The controller came back on an older store, which had it as pending, and an apply removed two of its receivers. It was then `superseded`.

**Found by.** The swarm (`--edits --stores --copies --armed --replay 91710150`).

**Cause.** A leader that removed a receiver ended all its open requests as `superseded`, even those whose receipts it had already fetched.

**Fix.** Those end as their receipts say.

**Test.** `Ledger.ARequestThatAReceiptShowsAsAcknowledgedStaysSoWhenItsReceiverIsRemoved`.

**Cost.** None.
