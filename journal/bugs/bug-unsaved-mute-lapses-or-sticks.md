# An unsaved mute either lapsed by itself or could not be taken back

**Seen.** After the controller restarted, the output sounded again 3 s later. With the store still full it stayed silent, was listed as not muted, and ignored an unmute.

**Found by.** An independent test of the control plane, on installed nodes. The lapse was a documented limit.

**Cause.** An early mute ended by a timer that a Grant started, and the next leader knew nothing of it.

**Fix.** It lasts until an unmute of that output. The receiver reports the mutes that it holds for an earlier leader, so they are listed, and the leader sends its unsaved unmutes ahead for those.

**Cost.** The mute is on no disk, so it ends if the receiver restarts. It was never acknowledged.

**Test.** `Settings.AMuteThatDiesWithItsLeaderIsListedAndLastsUntilAnUnmute`, `Settings.AMuteThatDiedWithItsLeaderYieldsToAnUnmuteThoughTheStoreIsStillFull`.
