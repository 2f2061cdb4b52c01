# A restore lost scenes whose names were not UTF-8

**Seen.** Two scenes were saved from a Latin-1 terminal. After a backup and a restore there was one, under neither name.

**Found by.** An independent test of backups.

**Cause.** JSON put U+FFFD in place of each such byte.

**Fix.** The backup holds such a name, of a scene, a foreign stream or a WAV, as a list of bytes. Refusing new ones would not have saved those that are stored.

**Cost.** An earlier build refuses a backup that has such a name.

**Test.** `RoundTrip.BringsBackTheSavedStateHereAndOnABlankPlant`.
