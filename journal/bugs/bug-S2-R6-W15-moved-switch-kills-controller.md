# Moving a transparent switch killed the controller

**Seen.** `show diff` or `show apply` of a file that moves a transparent or unaware switch overflowed the stack. If only a
grandmaster was behind the switch, the show was saved first, and every restart died too. The case of W15 had stopped reaching the
bug.

**Cause.** The walk through switches that forward PTP followed removed cables, so the old and the new uplink made a ring.

**Fix.** The walk follows a removed cable only to a removed host, which still keeps time and leads nowhere. The climb to a root
also stops at a ring of removed switches. The show itself was sound, so a store that holds one opens.

**Test.** `Recabling.LeavesAShowThatOpensAgainAndGivesEveryNodeItsSettings`.

**Cost.** None.

**Checked.** An independent reader had the old build poison a store in this way, on native nodes. The new build opened it, kept the patch and the scene, and took the next apply; it held.
