# A feed that began again with the same numbers and new sound was silent for up to 6 s

**Seen.** A sender with a fixed SSRC was restarted.

**Found by.** A review.

**Cause.** A replay was told by its numbers alone.

**Fix.** The feed keeps a digest of the last two sounds under each sequence number. Other sound begins a new run.

**Test.** `AFeed.WhoseSenderBeginsAgainWithTheSameNumbersAndNewSoundIsOnlyTimedAgain`, and the black-box test that was expected to fail.
