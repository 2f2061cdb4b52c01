# A pending removal's room on a trunk was given away

**Seen.** A receiver could not be heard, so it played on after a removal. After a plain restart, or by an apply, a fourth stream
was put on its full trunk, and routes that nobody had touched fell silent on both networks.

**Found by.** The check of the promises.

**Cause.** Only the leader's memory held what a receiver last said it plays, and an apply counted only the tables as they would be.
A cue whose withdrawal was pending was not counted at all.

**Fix.** The ledger keeps the streams that the receiver last held or played, and saves those that an awaited request has taken
from the table. An apply counts what a patch counts.

**Test.** `Trunk.APendingRemovalKeepsItsRoomThroughARestart`, `Trunk.APendingWithdrawalKeepsTheRoomOfItsCue` and
`TightTrunk.AnApplyIsNotGivenTheRoomOfARemovalThatIsPending`.

**Cost.** A new field in the store's record, which older builds skip. An apply that exchanges streams on a link with no room for
both is refused, as a patch is: remove the old routes first.
