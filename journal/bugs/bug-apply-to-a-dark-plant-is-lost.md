# An apply to a plant that is off is lost if the controller restarts (open)

**Seen.** With every box off, an apply with `--switched-off '*'` was `pending`, and did not act. After a clean restart it was `unavailable`. A sheet with labels is lost likewise.

**Found by.** An independent test of backups.

**Cause.** An installed controller that hears no node cannot rule out a rival, so it stands by, and `ShowLeader::stand_by` never updates the register. The log saves the request, but nothing saves its version.
The earlier tests had a controller that sends no beacons, which never stands by.

**Fix.** None yet: the reply and the manual now say what happens. Updating the register while standing by has not been tried. It would let a controller that is only cut off commit a version beside a working leader, so it needs the swarm's nights with two stores.

**Test.** `apply-to-a-dark-plant-is-lost` is expected to fail. `AForcedApply.SaysThatAnInstalledControllerHasNotSavedItWhileThePlantIsOff` checks the reply.
