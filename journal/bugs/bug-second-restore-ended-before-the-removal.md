# A restore that was run again was acknowledged while a removed rack played on

**Seen.** The first was `pending` for a rack out of reach. The same command then exited 0.

**Found by.** An independent test of backups.

**Cause.** A restore waited only for the removals of its own edit of the show, and the second had no edit.

**Fix.** It waits for the open removals of every apply up to the one that made its show.

**Cost.** A restore that does not edit the show has nothing to carry `--switched-off`, so only an apply can end that wait, as the reply says.

**Test.** `ARestore.ThatIsRunAgainWaitsForTheRackThatTheFirstRemoved`.
