# One rack on a provisional time set the controller's time

**Seen.** In a plant that does not lock, one stage was cut off from PTP, with a grandmaster two minutes fast. At the healthy racks nothing was listed
as armed, a withdrawal was too late, and `--at +3s` came two minutes late.

**Found by.** An independent test.

**Cause.** The controller took the time of the device that was furthest ahead, unless one was locked.

**Fix.** Devices are ranked: locked, led by a quorum, apart from the quorum, provisional. The furthest ahead of the best rank gives the time.

**Test.** `TwoTimes.TheSurerOfTwoUnlockedDevicesGivesTheTimeWhicheverIsAheadOrHeardFirst`.

**Cost.** None. Of two times of one rank the later still wins.
