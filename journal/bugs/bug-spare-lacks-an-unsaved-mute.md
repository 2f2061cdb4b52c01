# A spare sounds although its predecessor held an unsaved mute

**Seen.** In the model: a mute's leader dies before saving it, the next leader lists it, and then the rack dies. Its spare sounds. The spare is muted if the mute was still in a mailbox, whether the rack was off, its disk full or the store full.

**Found by.** A lead from an independent test.

**Cause.** Such a mute is only in the rack's memory. It was never acknowledged, and [ends with a restart](bug-unsaved-mute-lapses-or-sticks.md) too.

**Fix.** None. In one attempt the leader sent each new life the mutes that the last had reported. The spare was then muted, unless the controller restarted in between: the leader's copy is on no disk either.
That was left out. It rested on one message, and made the mute outlast a restart of the receiver, which the manual says ends it. A whole fix has the leader save a request that nobody is making.

**Cost.** None.

**Test.** `spare-lacks-an-unsaved-mute`, an expected failure.
