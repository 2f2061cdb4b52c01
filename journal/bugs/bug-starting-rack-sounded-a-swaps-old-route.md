# A rack that started amid a swap sounded the old route for a moment

**Seen.** The old source played from the first show time until the new one came, some milliseconds later.

**Found by.** The swarm.

**Cause.** Before it has show time a rack patches at once, so it gave the new stream none of the 100 ms that every other switch does.

**Fix.** A rack with an outgoing route only joins the streams until the new one has come, or until it has had show time for 100 ms. If the new stream is still missing then, the old route plays on, as in any pending swap.

**Cost.** All of that rack's outputs begin up to 100 ms later.

**Test.** `ARackThatStarts.InTheMiddleOfASwapWaitsAMomentForTheNewStreamOnceItHasShowTime`.
