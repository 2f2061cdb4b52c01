# An earlier backup restored a WAV of the same name from another folder

**Seen.** A backup had `friday/walk-in.wav`, and the plant went on playing `walk-in.wav`.

**Found by.** An independent test of the fixes to backups, one of which had made it.

**Cause.** Such a backup has only whole paths, and each end of the path was tried as a name, in case the show had moved.

**Fix.** Nothing is guessed if the saved path lies within the running show's folder.

**Cost.** A show that has moved to a folder above its old one keeps the old paths, from such a backup.

**Test.** `ARestore.OfAnEarlierBackupDoesNotTakeAWavOfTheSameNameFromAnotherFolderOfTheShow`.
