# A held mute was saved every second, and outlasted its unmute

**Seen.** A leader's disk failed while a rack held an unsaved mute. After 40 s an unmute no longer took that back.

**Found by.** An independent test of [dated mutes](../dated-mutes.md).

**Cause.** The leader looked in the mailbox only for the mute's own id, so each status queued another save. An unmute's early message lists only the newest 32 mutes.

**Fix.** Outputs that the mailbox mutes already are not saved again.

**Test.** `AFullStoreIsAskedOnceToSaveAMuteAndAnUnmuteTakesItBack`.

**Cost.** A pass over the mailbox for each status that reports a held mute.
