# A refused apply said that it would complete by itself

**Seen.** With most keepers off, a refused apply was `pending`, hid its reason, and asked for the `--switched-off` that it had been given.

**Found by.** An independent test.

**Cause.** A refusal is final only once most keepers have saved it. Until then the reply had the keepers' reason in place of its own, and the command printed its usual line for `pending`.

**Fix.** The reply says that it will be refused, and why. The command promises nothing for a request with no `order`.

**Test.** `WithKeepersAway.ARefusalThatWaitsForThemSaysSoAndGivesItsReason`.

**Cost.** None.
