# One datagram under a retired key froze the show for ever

**Seen.** A box that was not in the show claimed version 2^64-2. Applies stayed `unavailable` after `key retire
--forget`, and the override saved a version that no later one could outrank.

**Cause.** Any key could claim any version, and a claim was never dropped.

**Fix.** A claim is kept with its key. A retired key counts only for a node of the show, and a forgotten key for none; a
claim goes when its key loses that right. A version far beyond 2^62 is not believed. A spare with a retired key can
still be listed and given a place.

**Test.** `OldKeys.ARetiredKeyClaimsALaterShowOnlyForANodeOfTheShowAndUntilItIsForgotten` and
`OldKeys.AVersionThatWouldWrapIsNotBelieved`.

**Cost.** A controller with an old store does not learn of a later show from a box that has only a retired key and that
its own show lacks.

**Checked.** An independent reader read the change and reran the case, and tried no new attack.
