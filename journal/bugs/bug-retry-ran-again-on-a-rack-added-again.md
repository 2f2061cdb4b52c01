# A retry ran again on a rack that had been removed and added again

**Seen.** After a lost store, two commands were sent again under their ids. One undid a later patch, and one that had been refused was acknowledged.

**Found by.** An independent test.

**Cause.** A node that is added again has another uid, and its box begins another table. The receipts were still on its disk, but nothing read them.

**Fix.** The box copies the receipts of earlier nodes of the same name into its table as it attaches. A retry is answered from those.

**Test.** `test_a_rack_that_was_removed_and_added_again_still_knows_how_its_requests_ended`.

**Cost.** A receipt has one more field, which earlier builds pass on unread. If another box fills the node, the receipts are as lost as with its disk.
