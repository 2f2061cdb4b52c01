# An old store called an acknowledged apply `superseded`

**Seen.** An apply waits for a receiver, and is acknowledged. The crew then patches over its route, and the store comes back from the time of that wait.
The apply ends a second time, as `superseded`. The sound is right. It came in about one swarm night in a hundred with `--edits`, once
[the checker compared last words](../easings.md).

**Cause.** The receipt of an apply's part had no outcome, so the old store could only compare the part with the receiver's present table.

**Fix.** A part that seems overwritten counts as acknowledged if the devices keep the apply's mark (`Term::complete`). Receipts for an apply's parts
mended it too, and were dropped as a second way of doing the job.

**Test.** `test_an_acknowledged_apply_keeps_its_word_at_an_old_store_that_still_waits_for_a_receiver`.

**Cost.** None.

## A request whose receiver has been removed since

**Seen.** Any request was still ended again as `superseded` if an apply had since removed its receiver (also `--edits` 77500103).

**Cause.** On catching up with the show, the old store abandoned the removed device's ledger without fetching its table.

**Fix.** Where the removal is news from the nodes, the request waits for that table, and ends as its receipt says (`Ledger::end_by_receipts`).
A leader that removes a device itself still supersedes its requests at once.

**Test.** `test_a_patch_keeps_its_word_at_an_old_store_though_its_receiver_has_been_removed_since`.

**Cost.** Such a request stays `pending` for as long as the removed box is away, which may be for ever. Nobody else knows how it ended.
