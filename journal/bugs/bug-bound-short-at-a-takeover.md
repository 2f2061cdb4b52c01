# A bound in holdover fell short as a backup took over

**Seen.** In `--harsh --asymmetry` 779000126, three devices claimed 1.12 to 1.20 µs while 1.21 to 1.23 µs from their new leader. They were within 20 ns of the old one.

**Cause.** Until a device has pledged, its distance from the new leader leaves out age and surprises, so that it keeps its lock through a takeover. It did so in holdover too.

**Fix.** It does so only while there is a lock to keep.

**Test.** `Takeover.ByABackupBehindADelayOneWayLeavesNoBoundShort`.

**Cost.** None.
