# A retry of several racks ignored a receipt that a box had handed on

**Seen.** After a lost store, the retry of an acknowledged patch was told that its outcome could not be known. One of its racks had been removed and added again, and its box had the receipt.

**Found by.** An independent test.

**Cause.** [Inherited receipts](bug-retry-ran-again-on-a-rack-added-again.md) counted only for a request of one receiver.

**Fix.** A removed receiver's part ends by the receipt that the next node of its name has inherited.

**Test.** `test_a_request_of_several_racks_keeps_its_outcome_though_one_was_removed_and_added_again`.

**Cost.** If that node has been renamed since, the outcome is still unknown.
