# A revert to a source that still lacked an input cut the sound

**Seen.** 23 to 89 ms of silence, with no gap reported, until the route failed over again.

**Found by.** An independent test of [the failover for a missing input](bug-backup-ignores-a-missing-input.md).

**Cause.** A revert makes a new `SourcePair`, which plays the first source's zeros while it learns what the old one knew.

**Fix.** The pair goes on weighing its sources after it has failed over. If it would fail over again, a revert keeps it, and it reports its failover anew. The revert is `superseded`, and no sample is lost.

**Cost.** A revert of only part of a route, or one that changes its delay too, still makes a new pair and has the short silence. The `input` alarm is its report.

**Test.** `ABackupSource.PlaysOnThroughARevertToASourceThatStillLacksAnInput`, `.IsRevertedOnceTheMissingInputIsBackOrItHasItselfGone`, and `test_a_revert_to_a_stream_that_still_lacks_an_input_leaves_the_backup_playing`. `revert-of-part-of-a-route-cuts-the-sound` is expected to fail, by 20 ms of silence.
