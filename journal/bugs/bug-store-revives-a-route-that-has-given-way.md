# The store brought back a route that had given way

**Seen.** A swap waited for its sender, which then came and played. After a power cut, with that sender off, the output played the old route again, confirmed. It happened if:

1. the swap's other output had been patched again, so that its request was closed;
2. the controller was off when the sender came.

**Found by.** A reviewer of the fix for [the old route's single copy](bug-outgoing-route-has-one-copy.md), which made it.

**Cause.** The ledger left it to the commit of a request's proof to save that a route had given way, and a closed request has none. The receiver believed the store,
because its disk could not tell a wait that had ended from one that it had never saved.

**Fix.** The ledger is saved when a route gives way and no open request is about its outputs. The receiver saves every wait with its table, also one with no open request.
A route on its disk with no wait under it has therefore taken over, and it ignores the store's old route on those outputs while that route stays in the table.

**Test.** `AWaitingSwap.ThatWasPartlySupersededAndThenEndedIsNotUndoneByAPowerCut` and `AWaitingSwap.ThatEndedWhileTheControllerWasOffIsNotUndoneByARestart`.

**Cost.** One more record on a device's disk during a swap, which earlier builds ignore. One more commit when a wait with no open request ends.
Where disk and store disagree the output is silent, and the gap is reported. That takes an old disk, from a time when the awaited stream played on that very output, or an earlier restart that ended the wait.
