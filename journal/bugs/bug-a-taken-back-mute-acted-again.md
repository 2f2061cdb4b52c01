# A mute that was taken back acted again at the next leader

**Seen.** With no leader, a mute was taken back by an unmute. Its command was still waiting, and muted again when a leader returned.

**Found by.** An independent test.

**Cause.** A retry looked like a new mute.

**Fix.** Each try states its [age](../dated-mutes.md), and the rack supersedes a mute on the outputs that were unmuted later.

**Test.** `Leaderless.AMuteThatWasTakenBackDoesNotActAgainAtTheNextLeader`, and `MuteOrder`.

**Cost.** An unmute whose client states no age overtakes nothing, and a rack that restarts forgets its dates. The mute then acts.
