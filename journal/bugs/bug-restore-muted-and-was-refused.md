# A restore muted the PA, and was then refused

**Seen.** Its preview was clean. Its patch then overloaded a link, or its apply met a dead rack, and the PA stayed muted.

**Found by.** An independent test.

**Cause.** Nothing checked the later steps before the mute.

**Fix.** There is no mute. The apply checks the links for the patch too, and the preview runs its checks. [The design](../restore-without-a-mute.md).

**Test.** `ARestore.WhosePatchWouldOverloadALinkIsRefusedBeforeItsApplyAndInItsPreview`, `test_a_preview_tells_that_the_apply_would_be_refused`.

**Cost.** A preview compiles the show once. A link must still have room for the old stream and the new, as in a recall.
