# A patch that was refused for an unknown receiver played once a receiver had that name

**Seen.** The refusal named no receiver, so two other devices kept it. A receiver was given the name, the store was lost, and those two were not heard. A late copy played.
A withdrawal that was refused because nothing was armed yet had the same hole.

**Found by.** Reading, after [the fix for refused patches](bug-refused-patch-plays-while-its-keepers-are-away.md).

**Cause.** The receiver that could carry the request out had never been told of the refusal, though it was in reach.

**Fix.** Every device is given such a refusal, once the leader has heard most nodes. It waits up to 1 s for those in reach, and the store holds it for the others.

**Test.** `Words.APatchThatWasRefusedForAnUnknownRackDoesNotPlayOnceARackHasThatName` and `Words.AWithdrawalThatWasRefusedForComingFirstDoesNotDisarmItsRackLater`.

**Cost.** A mistyped receiver, or a refused withdrawal, writes every device's table, and takes one of the 4,096 places in which each remembers its requests.

**A receiver that is new, or was away,** had no receipt, and could be the only one that a new store heard. So an apply that gives a receiver a name now gathers the refusals
for unknown names from every ledger, and the show carries them (`StoredShow::refused`). A store that fetches the name fetches those too.
The test is `ShowEdits.APatchThatWasRefusedForAnUnknownReceiverDoesNotPlayOnceAnApplyHasAddedItAndItAloneIsHeard`. It costs the show and its copies up to 8 kB, in a field that earlier builds skip.

**Open, with no fix possible.** The name may come from the next controller's own file, and no apply. If only a box that missed the refusal is heard, then no disk in reach was written after it,
and the copy is just a first patch at a load-in. The refusal could wait for every device that is away, but a mistyped name would then stay `pending` while any box is off, and a new box would still
be missed. Or every patch could wait for most devices, and a load-in could patch nothing. The case `refused-name-plays-once-it-is-given` shows this.
