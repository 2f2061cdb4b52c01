# A route's first wait was not reported if the power went just after it

**Seen.** `swarm --edits --stores --copies --replay 91700130` broke `gaps`. A route began after a wait of 13 ms, the device lost its power 5 ms later, and no gap was in the evidence.

**Found by.** The swarm.

**Cause.** A route that has not begun gives no notice of gaps. Once it had, the first notice waited for the next sweep, up to 10 ms later.

**Fix.** A route that begins after a wait gives notice of that wait at once.

**Test.** `Patch.ARouteThatBeginsAfterAWaitNoticesThatWaitAtOnce`.

**Cost.** None.
