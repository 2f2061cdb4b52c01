# An apply that was retried across an upgrade was refused

**Seen.** The retry of an apply that build 1477d47 had taken was refused: "another request had that id".

**Found by.** A tester of the clients.

**Cause.** A retry is known by a digest of the show as it was read, and later builds derive more from the same text, such as each WAV file's own name.

**Fix.** If the digests differ, the file is tried once more without those fields.

**Cost.** Whoever derives another field from an unchanged file must clear it in `as_earlier_builds_read`. Only the builds that had none of these fields are covered.

**Test.** `AnUpgrade.LeavesTheRetryOfAnApplyItsWordThoughTheFileIsReadMoreFully`.
