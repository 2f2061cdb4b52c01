# An apply cut the patch that a laptop had made beyond a split

**Seen.** The networks split, and a laptop led the far half and patched `talk`. The controller then applied a file without `talk`, with no list and no
consent. The route fell silent when the halves met.

**Found by.** An independent test.

**Cause.** Only a receiver that the leader had never heard was doubted. One that it had lost was judged by its mirror.

**Fix.** Where another controller could lead, an apply that cuts a stream or outputs is `unavailable` while a receiver is out of reach, unless that is
named as switched off or the removal is allowed. The leader's own doubt of a rack is too little: with most keepers and no rival heard, it cannot tell
a split from a rack that is off.

Another independent test found that an apply which waited out the split still cut the patch: the rack was in reach before its table had been read. The
apply now waits for the table too. A keep does not, since a rack on a fork's other side is never read.

**Test.** `ALeaderThatMayHaveARival.TakesNothingFromARackThatItHasLostWithoutTheCrewsWord`. The wait for the table has no test of its own yet.

**Cost.** A rack that the file takes out is still judged by its mirror.
With a dead rack, such an apply needs `--switched-off`. Before, it needed consent only after a restart of the controller.
