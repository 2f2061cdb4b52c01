# An unmute with no leader silenced the rack's other outputs

**Seen.** In one outage of etcd everything was muted, and afterwards unmuted. In a later one, an unmute of one output muted all the others.

**Found by.** An independent test of standbys.

**Cause.** An unmute had every earlier mute that it overlapped sent again, less those outputs. The rack had forgotten the old one, and took the rest as new.

**Fix.** A mute whose time is up is sent again only if nothing is left of it.

**Cost.** A rack of the last release lifts a mute only when it comes again. So with no leader, an unmute there must cover all of the mute, or wait for a leader. That is by reading.

**Test.** `Leaderless.AnUnmuteDoesNotBringBackTheRestOfAMuteThatHasEnded`.
