# An apply removed an armed swap's stream without consent

**Seen.** The swap's output had no route at that moment. The crew patched one later, and the cue silenced it.

**Found by.** The check of the promises.

**Cause.** The list of losses was made from what each cue would play on the present table, which for that swap was nothing.

**Fix.** A swap that finds no route counts as one channel of its stream.

**Test.** `ShowEdits.AnApplyNeedsConsentForTheStreamOfAnArmedSwapThatFindsNoRouteYet`.

**Cost.** None.
