# `show keep` overwrote acknowledged routes

**Seen.** A route that the crew had patched on the losing side was replaced by the kept file's, without consent. One that the losing side's file had added was removed.

**Found by.** An independent test of applies, forks and resets, on installed nodes.

**Cause.** A receiver took the version that ends a fork as an ordinary apply, and patched the difference between the two sides' files.

**Fix.** Where those files differ, the keep tells the receiver to patch only silent outputs. Asking for consent instead was weighed, but the crew could then end the fork only by losing the route.

**Cost.** A pending apply of the kept side, which was to replace such a route, ends as `superseded`. A keep waits for each receiver whose files differ. A receiver that runs an earlier build still patches the difference.

**Test.** `EndedFork.LeavesTheRoutesOf*`.
