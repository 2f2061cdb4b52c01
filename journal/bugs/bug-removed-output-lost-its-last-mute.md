# An output that a version removed lost its last mute or gain

**Seen.** The output sounded at its old level, or unmuted, for the 100 ms until its route stopped.

**Found by.** The swarm (560003964, 560004246, 560005605).

**Cause.** A rack sets levels once in a turn, so it never set one that it took in the same turn as the version. And the leader cut an early mute down to the outputs of the new version, which the rack took for an unmute.

**Fix.** The rack gives such an output its last level before it takes the version, unless that is louder. An early mute keeps all its outputs.

**Cost.** None.

**Test.** `ARemovedOutput.*`.
