# An old store called an acknowledged apply superseded

**Seen.** In about one swarm night of 100 with `--edits --stores`. The store went back to when the apply was pending, and its second last word differed from its first.

**Cause.** The old store proved each receiver's part again, and a later change had overwritten one.

**Fix.** A part is not superseded if the show, or a device's mark, says that the apply was acknowledged.

**Test.** `test_swarm.py::test_an_old_store_does_not_supersede_an_apply_that_was_acknowledged_and_has_since_been_overwritten`.

**Cost.** None.

**Checked.** An independent reader traced the seed that still failed, and a fresh one. There were two more causes, both mended.

- With no show time no device can save a mark. So a version now lists as acknowledged the earlier applies that wait only for it. Their retries wait for its quorum.
- A receiver that has only the file's table keeps no mark, so most keepers could be heard and none have it. The apply's own receivers now keep it too,
  and a retry is `superseded` only once every device is heard. Until then it is `unavailable`.

The tests are `plant.RetriedApplies.*`. The cost is one more version of each table that an apply changes.
