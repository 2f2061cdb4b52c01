# A waiting unmute superseded a later mute

**Seen.** With no leader the crew unmuted and then muted, and both commands went on waiting. When etcd returned, the PA sounded by itself.

**Found by.** An independent test of standbys.

**Cause.** The rack kept the old unmute only from a mute that was still unsaved. If the mute's retry reached the new leader first, nothing stopped the unmute.

**Fix.** With each request that came without a leader, the rack notes the outputs that were muted that way afterwards. An unmute that would lift any of them is superseded.
A held mute also stays whole while the leader's mailbox has such an unmute behind it.

**Cost.** That unmute is superseded as a whole, so it lifts no saved mute on the rack's other outputs. A rack that restarts forgets the order.

**Test.** `Leaderless.AnUnmuteThatHasActedDoesNotLiftALaterMuteThatReachesTheNextLeaderFirst`.

**Again.** A further test lifted a mute of one output in the same way. If both requests ran in one turn, the mute was still held, so its outputs were left out before this rule looked at them.
The rule now comes first. `Leaderless.NorALaterMuteOfOneOutputThatReachesItInTheSameTurn` shows it.
