# An old store called an acknowledged apply superseded

**Seen.** In about one swarm night of 100 with `--edits --stores`. The store went back to when the apply was pending, and its second last word differed from its first.

**Cause.** The old store proved each receiver's part again, and a later change had overwritten one.

**Fix.** A part is not superseded if the show, or a device's mark, says that the apply was acknowledged.

**Test.** `test_swarm.py::test_an_old_store_does_not_supersede_an_apply_that_was_acknowledged_and_has_since_been_overwritten`.

**Cost.** None.

**Open.** One seed of six still fails, and is not traced: `acked-apply-superseded-by-an-old-store`. The verdict does not wait for the keepers of the mark, which is the likely cause.
