# A restore on another laptop silenced the WAV streams

**Seen.** The restore changed `wav` to a path on the old laptop. `--extract-show` wrote that path too, so no controller started from its file.

**Found by.** An independent test of backups.

**Cause.** A backup had only the whole path, and not the name in the show file.

**Fix.** A backup has both, under the new key `as_written`. A WAV that the plant knows by that name is the same file. For an earlier backup, the end of the path stands for the name.
`--extract-show` writes the name, unless the file is only at its old path, and lists what is missing.

**Cost.** None. Earlier builds pass over the new key, so the format stays 1.

**Test.** `ARestore.KeepsTheWavsOfAShowWhoseFolderHasMoved`.
