# An apply that most nodes had missed was acknowledged, and then lost with the store

**Seen.** A rename was acknowledged while three nodes of four were cut off. The store was lost, the controller heard only those three, and a patch
played the wrong stream. In the same way a later apply dropped an acknowledged stream and its route, and an old store gave new keys to a removed box.
An old store also issued a queued patch by old names, and took any apply without consent while a spare waited.

**Cause.** A controller trusts its store once it has heard most nodes, or for a name once it has heard that name's sender. Nothing made sure that
one of those knew of the last apply.

**Fix.** An apply names its *quorums*, and is acknowledged only when they have saved it: half of the nodes of the version before, and the former holder of
any name that it gives away. Until then no patch may name what it added or renamed, and none is refused. After a loss of the store, nodes with empty disks do not count towards "most".
Queued patches, unknown names and new keys wait for the same evidence. An apply that only places spares need not wait for most nodes: it gives way to a later
version, and the spares are carried over.

To wait for every node after a restart would have been simpler, but one dead amplifier would then hold up every apply.

**Test.** `plant.ShowEdits.AnApplyIsNotAcknowledgedUntilHalfOfTheNodesHaveSavedIt` and the six after it, and
`routing.OldKeys.AnOldStoreGivesNoKeysUntilItHasHeardSoManyNodesThatOneWouldKnowOfARemoval`.

**Cost.** With more than half of the nodes away an apply stays `pending`, and a controller that starts then hands out no keys and refuses no unknown name.
A swap of names waits for their sender. A stored show has four new fields.

**What remains.** The crew can overrule the wait with `--switched-off`. Without that, a plant
could not be prepared before most of it has arrived. Such an apply is as safe as the nodes that have it. It used to undo the replacements
of the version that it overruled. Those are now taken from that version's copy, or from the spare's own report
(`ShowEdits.AnApplyThatOverrulesTheUnheardNodesDoesNotTakeASparesPlaceAway`).

**Checked.** An independent reader tried it with most racks off, and on new stores. Two things broke, and are mended.
[Consent alone escaped the quorum](bug-consent-undoes-a-later-version.md). And `box replace` and `box adopt` stayed `pending` with no way to say what was off,
and with no hint: they now take `--switched-off`, and the reason names that option (`test_boxes.py`, the two tests of racks that are off).
