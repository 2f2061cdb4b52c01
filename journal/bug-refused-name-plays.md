# A patch that was refused for an unknown receiver played once a receiver had that name

**Seen.** The refusal named no receiver, so two other devices kept it. A receiver was given the name, the store was lost, and those two were not heard. A late copy played.
A withdrawal that was refused because nothing was armed yet had the same hole.

**Found by.** Reading, after [the fix for refused patches](bug-refused-patch-plays-while-its-keepers-are-away.md).

**Cause.** The receiver that could carry the request out had never been told of the refusal, though it was in reach.

**Fix.** Every device is given such a refusal, once the leader has heard most nodes. It waits up to 1 s for those in reach, and the store holds it for the others.

**Test.** `Words.APatchThatWasRefusedForAnUnknownRackDoesNotPlayOnceARackHasThatName` and `Words.AWithdrawalThatWasRefusedForComingFirstDoesNotDisarmItsRackLater`.

**Cost.** A mistyped receiver, or a refused withdrawal, writes every device's table, and takes one of the 4,096 places in which each remembers its requests.

**Left.** The receiver may have been away until the store was lost, or be new. If no other device is heard either, nothing in reach knows of the refusal, and the copy looks just like
a first patch at a load-in. Only a wait for a box that may not exist yet, or for most devices before any patch, would close that. The case `refused-name-plays-once-it-is-given` now shows this.
