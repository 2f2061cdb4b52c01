# An armed backup failed on all its outputs once its stream was narrowed

**Seen.** An apply listed one output as losing its armed backup. At the cue, neither had one.

**Found by.** Reading.

**Cause.** The edit chose its channels as it fired, by the stream's width then, and did nothing unless all fitted.

**Fix.** The apply notes the former width in the edit. The edit chooses by that, and leaves out only the channels that are gone.

**Cost.** None. A rack of an earlier build ignores the note.

**Test.** `NextVersion.AnArmedBackupWhoseStreamIsNarrowedGoesOnTheOutputsThatItStillHasChannelsFor`.
