# While the tokens file had a revoked line, no deletion was final

**Seen.** An older file brought a revoked line back, harmlessly. Another token's line was then deleted, and the older file let that token in again.
Deleting the only line of the file that `deploy` wrote revoked nothing either.

**Found by** an independent test of the mend for a slip in that file.

**Cause.** Any file with a revoked line passed for an old one, for as long as the line stayed. A blank file passed for an accident.

**Fix.** A running controller revokes what is lost between two files, unless the second gains a revoked line. `deploy` writes a comment below its token.

**Test.** `Ledger.ATokenThatIsDeletedFromAnOldFileIsRevoked`.

**Left.** A line that is deleted from such a file while the controller is off is not revoked for good until the stale line has gone too.
