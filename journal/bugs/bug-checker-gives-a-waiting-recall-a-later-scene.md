# The checker expected a waiting recall to play a later save of its scene

**Seen.** `--copies --armed` 91710093 broke `play`, `gaps` and `ack`. The sound was right: each recall switched on its own sample, with its scene as it stood at its place in the log.
A recall waited for a sample beyond that of an armed change, and its scene was saved again meanwhile.

**Found by.** The swarm.

**Cause.** To allow for that order, the checker takes the recall a second time after the armed change. By then it knew only the later save.

**Fix.** That second taking also has the scene as it was when the recall was accepted.

**Test.** `ShowEdits.ARecallThatWaitsBehindAnArmedOnePlaysItsSceneAsItWasBeforeALaterSave`.

**Cost.** None.
