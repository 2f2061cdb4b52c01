# A new `election` stepped every clock, and left a silence that was not reported

**Seen.** The change between shows stepped every clock that was on. A receiver that played from a file with another `election` was silent
for 0.3 s when it heard a controller, and reported no gap.

**Cause.** A node dropped its time with its election, in case the new leader kept another time.

**Fix.** A node keeps its clocks through every change of settings, and plays on. The documented way now has every device off, since a
sender that is left on loses its lock for a second or two, which breaks `status`.

**Test.** `ADeviceWhoseFileHasAnotherElection.PlaysOnAndStepsNoClockWhenItHearsTheController`, and both tests of `ClockSetting`.

**Cost.** If the new leader does keep another time, the clocks that were on slew to it, unlocked, until the crew orders `set-clock`.
