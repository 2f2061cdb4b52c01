# A retry got another word than its first try

**Seen.** After the store was lost, a retry of an acknowledged patch was `refused` if its stream had been narrowed (P8), and
`superseded` if it had been renamed or overwritten (P4). An armed one was `superseded`, and then fired (P2).

**Cause.** A retry was read by its names first, and a table said only that it had taken an id in. Following one rename had mended
only the simplest cases.

**Fix.** A retry is looked up by its id first, and needs no names (`Term::check`). Each receipt holds that receiver's outcome,
from the next version of the table on. Nothing is refused while a receiver that it names is unheard.

**Test.** `Words.AnAcknowledgedPatchStaysSo*`, `Words.AnArmedPatchWhoseNamesMeanNothingAnyMoreIsPendingUntilItSwitches`,
`Words.ASupersededPatchStaysSoThoughAnotherHasPutTheSameRouteBack`, `LateRetries.*`.

**Cost.** A mistyped patch for a receiver that has not been heard since the controller started is `unavailable`, and no longer
`refused`.

**Checked.** An independent reader lost the store at random in 600 nights of the routing model, and in 44 an acknowledgement
became `superseded`. So each outcome now goes to its receiver at once, and 4 nights in 1,500 are left. It costs each receiver one
more table and one more write after each request, off the path of the acknowledgement. The test is
`Words.AnAcknowledgedPatchStaysSoThoughItIsOverwrittenAsItsRackReturnsToAnEmptyStore`.
The rest was closed by [waiting for that write](bug-acknowledged-before-its-receipt.md).
