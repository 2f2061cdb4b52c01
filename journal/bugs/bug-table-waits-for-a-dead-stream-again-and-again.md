# An output was silent, with no route to report it, while its table waited

**Seen.** `--meet blackout` 28050224 and `--voters --meet blackout` 9414071 broke `gaps`. Each amplifier had just started, and was sent several tables and a cue.

**Found by.** The swarm.

**Cause.** A new table waits up to 100 ms for streams that have not come, and nothing of it plays meanwhile. Two things made that wait longer.
Each later table began it again, so a run of edits could put off every change at that receiver for as long as it lasted.
And a table that was still waiting 60 ms before a cue switched only on the cue's sample.

**Fix.** A stream's 100 ms count from when it was first joined. A table switches with a cue only if that is within its own 100 ms, and else goes ahead of it.

**Test.** `ARouteBesideADeadStream.IsNotPutOffByARunOfEdits` and `IsNotPutOffUntilACueThatIsNear`.

**Cost.** None.
