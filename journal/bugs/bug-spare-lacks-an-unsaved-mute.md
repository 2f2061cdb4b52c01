# A spare sounds although its predecessor held an unsaved mute

**Seen.** In the model: a mute's leader dies before saving it, the next leader lists it, and then the rack dies. Its spare sounds. The spare is muted if the mute was still in a mailbox, whether the rack was off, its disk full or the store full.

**Found by.** A lead from an independent test.

**Cause.** Such a mute is only in the rack's memory. It was never acknowledged, and [ends with a restart](bug-unsaved-mute-lapses-or-sticks.md) too.

**Fix.** A leader saves a held mute that nobody has asked for in 1.5 s, by a request of its own. See [dated-mutes](../dated-mutes.md).
An earlier attempt only had the leader send each new life what the last had reported, and lost that with the leader.

**Cost.** The log has a line by `controller`. A spare still lacks the mute if its rack dies before any leader has saved it.

**Test.** `ARackThatStarts.AsASpareHasTheUnsavedMuteThatWasListedForItsNode`.
