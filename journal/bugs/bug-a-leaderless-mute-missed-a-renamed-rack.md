# With no leader, a mute missed a rack that had missed an apply

**Seen.** A rack that was off for its renaming ignored its new name, and the controllers refused its old one. One that was off for its removal ignored `*`.

**Found by.** An independent test of the change by which a standby follows the stored show. Before that, a standby reached both, because it still had the old file.

**Cause.** The rack checks a mute's names against its own, which was the stale one. A removed device has no outputs in the show, so no edit matched it.

**Fix.** A rack that reports an earlier version than the controller's is not asked to check the name. An operator's mute also goes to each removed device that its pattern matches.

**Cost.** A removed rack is not counted in the answer. As at a leader, a name that matches no present receiver does nothing. A guest's mute does not reach it, since it is in no zone.

**Test.** `Leaderless.AMuteReachesARackThatHasMissedItsNewName`, and `.AMuteOfAllReachesARackThatHasMissedItsRemoval`.
