# An old store's pending patch overwrote an acknowledged route on a current disk

**Seen.** A patch was left `pending` in one store. On an earlier show time, a controller with an empty store had another
route acknowledged. The first store returned, and its patch replaced that route.

**Cause.** As in [K11](bug-K11-old-disk-undoes-acknowledged.md). A device's table with a lower version was taken for an
ancestor, and never looked at.

**Fix.** The controller fetches any table that it does not know for an ancestor. If that has requests which the store
lacks, and the store has only unacknowledged ones to set against them, the device's table wins and the store's requests
are `superseded`.

The same could happen to the show. A stored show now lists the versions that it builds on. Until its apply is
acknowledged, it gives way to a version that is not among them, which is then numbered above it.

**Test.** `plant.ShowEdits.AnApplyThatIsNotAcknowledgedYetGivesWayToAnAcknowledgedOneThatItsStoreLacked`, and
`routing.Forks.EditsThatAnOldStoreNeverAcknowledgedDoNotUndoOneThatARackHolds`.

**Cost.** That of K11. A ledger's record has a new field, which lists its recent requests that were superseded. Older
records open as they are. A stored show has a new field too.

**Checked.** An independent reader found that an apply which had given way still had its parts in the queues, and they
removed a route when the receiver returned. They are now dropped with it.
Test: `ShowEdits.AnApplyThatHasGivenWayDoesNotGoOnToPatchAReceiverThatWasAway`.

**Since mended.** A part that was already in the store's table: see [its page](bug-superseded-apply-leaves-its-patch.md).
