# A controller with an empty store waited for ever on one deaf node

**Seen.** The first node that offered a copy of the show could send but not receive, and no other was asked.

**Cause.** A source was kept for as long as it was heard, whether or not it sent any chunk.

**Fix.** A source that has sent nothing for 100 ms gives way to the next node that offers a copy.

**Test.** `plant.ShowEdits.AnEmptyStoreFetchesTheShowFromWhicheverNodeAnswers`.

**Cost.** None.

**Checked.** An independent reader ran the case again, and 270 fresh swarm nights with `--edits --stores`; it held.
