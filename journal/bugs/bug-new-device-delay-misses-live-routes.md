# A device's new delay missed the crew's routes

**Seen.** A tower's `delay` went from 100 to 200 ms. A route that the crew had patched with no delay stayed at 100 ms, and echoed.

**Found by.** An independent test of the control plane, on installed nodes.

**Cause.** Only silent outputs and the file's routes took the new delay.

**Fix.** Every output that has the old delay takes the new one, unless an edit named it, and the apply waits for those routes.
Going by `delayed_by` alone would not do, since a recall or a restore writes every delay. Those now leave an even tag, which does not count as naming. A new field was ruled out: earlier builds refuse a table that has one.

**Cost.** Saved scenes keep the delays that they were saved with. A playing output whose delay an earlier build last recalled or restored counts as named, until the next recall or restore.
Silent outputs go by value alone, as before: the first fix asked their tags too, and an independent test of upgrades found them left behind.
The apply waits for the stream of a patch that is still pending.

**Test.** `NextVersion.ADevicesNewDelayReachesEveryOutputThatNoEditGaveOne`, `Editing.AnApplyOfADevicesDelayWaitsForTheCrewsRoutesToHaveIt`.
