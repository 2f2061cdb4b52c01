# After many refusals and a lost store, an old apply overwrote a later patch

**Seen.** An apply and a later patch of the same output were acknowledged. 4,400 requests were refused, and the store was lost. The output went back to the file's route.

**Found by.** A tester of the fix for [a store that is lost twice](bug-twice-lost-store-drops-an-apply.md), which caused it.

**Cause.** An archive that had forgotten every real request passed for one with no later edit. And a page of the archive was read as if it kept its requests in order, which it does not.

**Fix.** `last_ended` says that it cannot tell once the archive has forgotten, and counts every request on a page as one that may be the last.

**Test.** `AnOverwrittenApply`.

**Cost.** Where it cannot tell, the table's number decides, as it did before.
