# A bad second opinion moved a good clock by milliseconds

**Seen.** Under jitter on both legs, a device in `holdover` was renumbered by 1 to 4 ms.

**Cause.** The clock kept its earlier and better estimate, but added half the difference between its two bad legs to that.

**Fix.** `PtpClock::steer` takes a second opinion only if it is within twice the error of the estimate that it is added to.

**Test.** `AClockWithAGoodEstimate.IsNotMovedByTheDifferenceBetweenTwoBadLegs`.

**Cost.** None.

**Checked.** An independent reader tried 20 more seeds; it held.
