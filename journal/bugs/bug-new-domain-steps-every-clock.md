# A new `ptp_domain` stepped every clock, and left a silence that was not reported

**Seen.** The documented change of `ptp_domain` between shows stepped every clock that was on, by 150 µs. Nodes that played from a file
with another domain fell silent when they heard a controller, and reported no gap.

**Cause.** A node dropped its time with its domain, in case the new domain kept another time.

**Fix.** Under the show's own election only the show's grandmasters lead, so the node keeps its time and plays on.

**Test.** `APlantThatStartedFromAFileWithAnotherDomain.PlaysOnAndStepsNoClockWhenItHearsTheController`.

**Cost.** If two parts of a plant did keep different times in two domains, they now meet as after any split: the outputs move, and one
part's clocks slew, unlocked, until the crew sets them.

A change of `election` was [mended later](bug-new-election-steps-every-clock.md).
