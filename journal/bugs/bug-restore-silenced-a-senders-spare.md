# A restore silenced a sender's spare that had addresses of its own

**Seen.** A desk with `red_address` and `blue_address` was replaced by a spare with others. A restore of an earlier backup silenced all its routes.

**Found by.** An independent test of backups.

**Cause.** The spare kept its place, but the node got the dead box's addresses back, and receivers take streams only from those.

**Fix.** A later spare keeps its addresses too. A backup that knows the same box still restores them.

**Cost.** None known.

**Test.** `ARestore.LeavesALaterSpareItsOwnAddresses`.
