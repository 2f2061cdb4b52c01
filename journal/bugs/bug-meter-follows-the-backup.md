# An output's meter showed its backup while it played the first source

**Seen.** The first desk sent zeros and the backup full scale. The output played zeros, with no `silence` alarm and a false `clipping`.

**Found by** an independent test.

**Cause.** A backup's packet that comes first is handed over as a fallback, and measured. The two sources' readings share one output, and the backup's was taken last.

**Fix.** The selected source's reading is shown, and the other's only if it has none.

**Test.** `ABackupSource.IsOnTheMeterOnlyWhenItIsHeard`.

**Cost.** A backup that fills only part of one reading's time is not on that reading.
