# The console's unmute overtook its recall

**Seen.** The crew pressed Recall and then Unmute all, as the controller restarted. The old source sounded for about a second.

**Found by.** An independent test of the last fixes.

**Cause.** A recall whose scene could not be read names no outputs, and was taken for a save, for which no unmute waits.

**Fix.** A recall is never taken for one.

**Cost.** None.

**Test.** `test_an_unmute_waits_for_a_recall_whose_scene_could_not_be_read`.
