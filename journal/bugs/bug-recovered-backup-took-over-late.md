# A backup whose stamps had just recovered took over late

**Seen.** Behind transparent switches it took 2.01 to 2.07 s, in 6 seeds of 40.

**Found by.** An independent test of [measuring the backup beforehand](bug-takeover-on-a-segment-cost-the-lock.md).

**Cause.** The backup leads with a poor time, which the devices do not take. No switch there can act, so a device does, after 1 s. The backup then followed it for another second, as it does over any poor path, and succeeded it at the next pulse.
Those waits never fitted in 2 s. Measuring the backup made them common, since its links to the devices now learn its noise.

**Fix.** Under an acting device, and behind a switch that forwards PTP, the backup waits for at most 750 ms. The slowest of the 40 takes 1.82 s.

| Also tried | Result |
|---|---|
| Measure a backup only while it claims a good time | Fewer slow takeovers, but up to 1.97 s: both waits remain |
| 750 ms under any acting leader | It mends night 581000488 too. But it gives `ACourseKeptThroughAPoorLeadersTerm…` another night, in which its assertions fail, and that test's seed may not change |

**Cost.** Such a backup leads with two exchanges fewer.

**Test.** `ATakeoverOnASegment.IsInTimeThoughTheBackupsStampsHaveOnlyJustRecovered`.
