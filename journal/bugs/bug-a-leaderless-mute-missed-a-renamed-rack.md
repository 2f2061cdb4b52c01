# With no leader, a mute missed a rack that had missed an apply

**Seen.** A rack that was off for its renaming ignored its new name, and the controllers refused its old one. One that was off for its removal ignored `*`.

**Found by.** An independent test of the change by which a standby follows the stored show. Before that, a standby reached both, because it still had the old file.

**Cause.** The rack checks a mute's names against its own, which was the stale one. No controller speaks to a removed node unless it leads.

**Fix.** A rack that reports an earlier version than the controller's is not asked to check the name.

**Cost.** The removed rack is open, and no fix was tried: a standby would have to believe and answer a box that is outside the show.

**Test.** `Leaderless.AMuteReachesARackThatHasMissedItsNewName`, and `tests/bugs/leaderless-mute-misses-a-removed-rack`.
