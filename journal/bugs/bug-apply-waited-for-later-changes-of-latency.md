# An apply waited for the changes of latency that followed it

**Seen.** While one change of latency followed another, no earlier apply ended.

**Found by.** Reading, after seeds 560004551, 560005613, 560007890 and 560009021.

**Cause.** An apply waited while any change of latency was under way.

**Fix.** It waits only for its own, or an earlier one.

**Cost.** None.

**Test.** `ShowRegister.AnApplyDoesNotWaitForTheChangesOfLatencyThatFollowIt`.
