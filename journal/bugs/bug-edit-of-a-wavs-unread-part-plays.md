# An edit of a long WAV plays, if its sender has yet to read that part

**Seen.** A file that was written over at the same length played on, with the new sound in that part.

**Found by.** Reading the fix for files that are written over.

**Cause.** The sender has no digest of a block that it has never read. So it cannot tell this edit from a fresh copy of the same file.

**Fix.** None. Two were tried:

- To refuse every unread block once the file has been written passes the case, but silences a show whose folder was only copied again. Both `ASoundFile.ThatIsWrittenOver*` fail.
- To decode the whole file as it is opened passes every test of `SoundFile`. It took 10 to 34 ns a sample on a loaded host, with the file in memory. At that rate an hour of stereo is silent for 4 to 12 s at each restart, and 64 channels for minutes.

**Cost.** None.

**Test.** `edit-of-a-wavs-unread-part-plays`, an expected failure.
