# A sheet's retry undid a later label

**Seen.** A sheet was imported again under its id, with its rack off and the store lost. It set its label again.

**Found by.** An independent test.

**Cause.** The endpoints of sheets, restores, applies and resets read their bodies on another thread, without the call's parameters. So `may_have_ended` was dropped.

**Fix.** They pass the parameters. By the same reading, `box adopt` knew a retry by its two names alone, so an id that was used again with other options was acknowledged. Its options now count.

**Test.** `test_the_retry_of_a_sheet_waits_for_the_rack_that_has_its_receipt`, `test_an_adopted_box_can_be_patched`.

**Cost.** An adoption with options that is retried across the upgrade is refused as a reused id.
