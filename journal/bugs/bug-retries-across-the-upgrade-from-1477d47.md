# After an upgrade from 1477d47, the retry of an apply was refused, and that of a scene's save took effect again

**Seen.** That build acknowledged an apply, and its retry after the upgrade got "another request had that id".
It saved a scene at four receivers, and after the upgrade and a lost store the retry saved it at a fifth, which had been adopted in between.

**Found by.** A tester of the operator's tools.

**Cause.** The old command line wrote out every node's `voter`, so the two files differed. And the old build did not note how many receivers a request had, so a retry went to all of today's.

**Fix.** The retry of an apply is also compared with its voters written out. The retry of an uncounted request for a scene goes to nobody if some receiver has not met it, and is `superseded`.

**Cost.** That word may have been `acknowledged` the first time. No better one can be had: a receiver that came later and one that the first try never reached have the same disk.

**Not changed.** The old command line turned `--at +1h` into a time to the nanosecond, and sent only that. So the same words, typed again, are another request. They are refused and change nothing, in that build as in this one.

**Test.** `AnUpgrade.LeavesItToTheRetryOfAFileWhoseVotersWereWrittenOut`, and `Scenes.ARetryOfASaveThatAnOlderBuildDidNotCountGoesToNoOtherRack`.
