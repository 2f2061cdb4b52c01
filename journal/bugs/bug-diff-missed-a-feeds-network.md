# A diff missed a feed's move to the other network

**Seen.** A file changed `red-only` to `blue-only`, and "made no change". A restore then did not move it back.

**Found by.** An independent test.

**Cause.** Feeds were compared by their description for people.

**Fix.** They are compared field by field too.

**Test.** `ARestore.MovesAFeedBackToItsNetwork`.

**Cost.** None.
