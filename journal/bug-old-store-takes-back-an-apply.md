# An old store called an acknowledged apply `superseded`

**Seen.** An apply waits for a receiver, and is acknowledged. The crew then patches over its route, and the store comes back from the time of that wait.
The apply ends a second time, as `superseded`. The sound is right. It came in about one swarm night in a hundred with `--edits`, once
[the checker compared last words](easings.md).

**Cause.** The receipt of an apply's part had no outcome, so the old store could only compare the part with the receiver's present table.

**Fix.** A part that seems overwritten counts as acknowledged if the devices keep the apply's mark (`Term::complete`). Receipts for an apply's parts
mended it too, and were dropped as a second way of doing the job.

**Test.** `test_an_acknowledged_apply_keeps_its_word_at_an_old_store_that_still_waits_for_a_receiver`.

**Cost.** None.

**Open.** Any request is still ended again as `superseded` if an apply has since removed its receiver, because the ledger of a removed device is
abandoned without its table being fetched (`old-store-unsays-for-a-removed-box`, and `--edits` 77500103). It could ask that device for its receipts first, and
leave the request `pending` while the device is away. That was not tried.
