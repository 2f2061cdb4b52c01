# Gaps that a device had reported never reached the show log

**Seen.** 272 of 5,889 gap reports were not in the show log, most of them near a power cut.

**Cause.** A device told the controller of a gap up to 200 ms later, and kept it only in memory until a controller took it.

**Fix.** An outage's first piece is told at once, and later ones at growing intervals. Gaps that no controller has taken in 250 ms are saved on the device's disk,
and told in its next life. A controller drops those that it had taken already.

An outage's first piece is now saved after 20 ms, and later ones at the same growing intervals: `Telemetry.AGapFromJustBeforeAPowerCutReachesAControllerThatWasAway`.
That costs about four more commits for each outage, and none while a controller answers within 20 ms.

Once a gap has had to be saved, each further piece is now saved at once: `Telemetry.TheEndOfALongOutageReachesAControllerThatWasAwayAtThePowerCut`. That takes 100 commits a second,
which would wear a disk out while a sender is off, so there is an allowance of 1,000 that grows back by one a second: `Telemetry.AnOutageWithNoEndIsSavedOnlyAFewTimesASecond`.

An outage that had ended just before a power cut still lacked up to 250 ms. We had thought that only a save for every piece could mend that, but one at the outage's end is enough.
After 15 ms with no piece, the rest is told at once, and saved 20 ms later if no controller takes it. That costs a status and a save at most once a second: `Telemetry.ALongOutageThatEndsJustBeforeAPowerCutIsLoggedWhole`.

An outage that lasted until the power cut still lacked its last 310 ms (`last-gaps-miss-the-show-log`). To tell each piece every 20 ms would have made the log ten times as long.
So between its reports a device only shows the controller the gaps that are still open, and the controller logs those if the device then falls silent: `test_last_gaps.py`.
The controller shares 500 such statuses a second among the devices that have gaps. So the log lacks at most 80 ms with up to 10 of them, and 160 ms with 50.
**Open** (`last-gaps-miss-the-show-log`). With more, on a crowded trunk, or at a device with over 16 routes, it still lacks as much as before. We took that for 310 ms, but [a review](../test-review-4.md) saw 850.
The pace is shared because 600 devices would send 30,000 statuses a second, just when the crew needs the controller.
No fix can keep the last 60 ms, in which a gap's cause is found, nor the commit itself.

**Test.** `Telemetry.GapsThatWaitForAControllerOutliveTheDevicesPowerAndArriveOnce` and `Telemetry.AGapReachesTheControllerAtOnce`.

**Cost.** About five more statuses for an outage. A new key, `gaps`, on a device's disk, written up to four times a second while it has gaps and no controller.

**Checked.** An independent reader broke it in three ways, and each is mended, with a test that failed first.

| Seen | Fix | Test |
|---|---|---|
| An older disk brought back 500 gaps, and all were logged again: the controller remembered only 64 | It remembers as many as a disk holds | `Telemetry.AFullBookOfGapsThatAnOlderDiskBringsBackArrivesOnce` |
| A restarted controller logged a gap again | The show log leaves out a gap that is among its recent entries, which it reads back at its start | `ShowLog.AGapThatADeviceTellsARestartedControllerAgainIsLoggedOnce` |
| A full logbook was saved four times a second, though nothing in it changed | It is saved only when it changes | `Telemetry.AFullBookIsNotSavedAgainAndAgain` |

The controller's event stream may still repeat a gap after a restart, and two controllers may each log it. An unbroken outage with no controller is still saved about five times a second.
