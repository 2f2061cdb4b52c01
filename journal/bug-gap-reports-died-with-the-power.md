# Gaps that a device had reported never reached the show log

**Seen.** 272 of 5,889 gap reports were not in the show log, most of them near a power cut.

**Cause.** A device told the controller of a gap up to 200 ms later, and kept it only in memory until a controller took it.

**Fix.** An outage's first piece is told at once, and later ones at growing intervals. Gaps that no controller has taken in 250 ms are saved on the device's disk,
and told in its next life. A controller drops those that it had taken already.

**Open.** Up to 310 ms of an outage that runs into a power cut is still only in the evidence. A controller that has restarted too may log a gap twice.

**Test.** `Telemetry.GapsThatWaitForAControllerOutliveTheDevicesPowerAndArriveOnce` and `Telemetry.AGapReachesTheControllerAtOnce`.

**Cost.** About five more statuses for an outage. A new key, `gaps`, on a device's disk, written up to four times a second while it has gaps and no controller.
