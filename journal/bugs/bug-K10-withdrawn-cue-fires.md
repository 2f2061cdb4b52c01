# A withdrawn patch fired at one receiver

**Seen.** After the store was lost, a retry armed a receiver that had heard of neither the patch nor its withdrawal. The
controller then heard of the withdrawal, and left that receiver armed.

**Cause.** Withdrawals were looked for only when the retry came.

**Fix.** Whenever a receiver's table is fetched, withdrawals are passed on from it and to it (`Term::compare_receipts`).

**Test.** `Words.AWithdrawalThatOneRackRemembersDisarmsTheRackThatARetryArmed`.

**Cost.** None.

**Checked.** An independent reader mixed withdrawals with lost stores and an absent rack in random nights of the routing model; no
withdrawn request changed its word.
