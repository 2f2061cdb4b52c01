# A recalled stereo route played one side from each desk

**Seen.** After a recall or a restore, the left output played the first source and the right one the backup. A delay or a swap of "the route" then changed only one of them.

**Found by.** The swarm (560005721, 560008624).

**Cause.** Each output kept its own failover. One that had played something else meanwhile came back on the first source, and outputs that differ in that are two routes.

**Fix.** Outputs that are patched as one route all play the backup if any of them stays on it.

**Cost.** An output can come back on a backup that it had left. A revert ends that.

**Test.** `OneTable.ARecalledStereoRouteIsWhollyOnItsBackupIfOneSideHasStayedThere`.

An independent test met that cost: a recall of the same patch undoes a revert of one side. It stays so. The recall makes one route of both sides, and the manual promises that the other side stays on its backup through a recall.
That was [mended later](bug-recall-undid-a-partial-revert.md).
