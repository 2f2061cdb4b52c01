# `show keep` overwrote acknowledged routes

**Seen.** A route that the crew had patched on the losing side was replaced by the kept file's, without consent. One that the losing side's file had added was removed.

**Found by.** An independent test of applies, forks and resets, on installed nodes.

**Cause.** A receiver took the version that ends a fork as an ordinary apply, and patched the difference between the two sides' files.

**Fix.** Where those files differ, the keep tells the receiver to patch only silent outputs. Asking for consent instead was weighed, but the crew could then end the fork only by losing the route.

That fix made two bugs, which an independent test found. In each an apply was acknowledged while the route that it dropped played on.

- The apply was pending on the kept side, and a removal has nothing to prove. The keep now marks such an apply, which is `superseded` if one of its outputs plays anything but what the file gives it.
- The apply followed the keep, and a new store gave an absent receiver both in one step. The receiver now leaves only the outputs that no apply has changed since the keep. So does the checker.

In that one step the receiver still compares the losing side's file with the newest. So a route that only the kept side's file had, and that the losing side patched by hand, outlives the apply that drops it. This was found by reading, and is older than these fixes.

**Cost.** A pending apply of the kept side, which was to replace or remove such a route, ends as `superseded`. A keep waits for each receiver whose files differ. A receiver that runs an earlier build still patches the difference.

**Test.** `EndedFork.LeavesTheRoutesOf*`, `EndedFork.*AWaitingApply*` and `EndedFork.DoesNotHideALaterApply*`.
