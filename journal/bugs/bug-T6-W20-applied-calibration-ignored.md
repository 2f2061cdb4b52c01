# An applied calibration was acknowledged and ignored

**Seen.** Devices stayed locked, and out by half the asymmetry. `uncalibrated`, `stamp_noise`, `surveyed` and `grace` were ignored
too.

**Cause.** Ports and links copied their settings once, and no switch ever heard of an apply.

**Fix.** Ports and links take new settings. A new calibration moves the origin of a link's model, so the clock slews at once and
measures nothing again. Our boundary switches are sent their settings, save them, and hold up the acknowledgement until they have.
A transparent switch no longer knows of calibration: each clock is told the sum along the path to every other.

**Test.** `AppliedCalibration.TakesEffectAndOutlivesARestartWithNoController`, for host cables and trunks, and both kinds of
switch. `EveryKey`.

**Cost.** One new message, `SwitchSettings`, and new fields in `Bulletin` and `Cabling`. An apply can wait up to 1.6 s for a
switch that has just died. A stock clock behind one of our transparent switches no longer benefits from `calibration`.

**Checked.** An independent reader tried 48 nights: six sets of cables, both kinds of switch, switches off or cut off during the apply, older disks and a lost store; it held. It broke for [a grandmaster that was added again](bug-switch-misses-calibration-of-added-neighbour.md), which is mended.
