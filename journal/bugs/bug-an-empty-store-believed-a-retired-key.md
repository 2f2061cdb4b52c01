# On an empty store, a box with a retired key could claim a later show

**Seen.** The key file said `retired`, but a removed box's claim was listed as a fork, until a version had committed that retirement again.

**Found by.** [Trying the limits of security.md](../security-limits-tried.md).

**Cause.** Claims were judged only by what the store or a box had said of retirements.

**Fix.** The key file's word counts too.

**Cost.** None.

**Test.** `OldKeys.AKeyThatTheFileRetiresIsNotBelievedOnAnEmptyStore`.
