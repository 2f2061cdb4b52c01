# An apply to a plant that is off is lost if the controller restarts

**Seen.** With every box off, an apply with `--switched-off '*'` was `pending`, and did not act. After a clean restart it was `unavailable`. A sheet with labels is lost likewise.

**Found by.** An independent test of backups.

**Cause.** An installed controller that hears no node cannot rule out a rival, so it stands by, and `ShowLeader::stand_by` never updates the register. The log saves the request, but nothing saves its version.
The earlier tests had a controller that sends no beacons, which never stands by.

**Fix.** Such a controller saves the version as an open write, and does not commit it. Any leader of that store completes it once the boxes are on.
If they have another version by then, it is `superseded`.

**Cost.** After a restart it needs most keepers, or a retry, since the crew's word on who is off holds for one leader.

**Test.** `AForcedApply.ToAPlantThatIsOffOutlivesARestart`, `.ThatAnOldStoreHasSavedInTheDark*` and `ASheet.ForAnInstalledPlantThatIsOffOutlivesARestart`.
