# A rack that was never heard was called muted

**Seen.** A mute of a rack that had never been switched on was pending, but health counted none as pending.

**Found by.** An independent test of [dated mutes](../dated-mutes.md).

**Cause.** The listing took an output that its rack had not reported for one that had the listed settings.

**Fix.** Such an output has confirmed no mute.

**Test.** `ARackThatWasNeverHeard.HasItsMutesListedAsPending`.

**Cost.** None.
