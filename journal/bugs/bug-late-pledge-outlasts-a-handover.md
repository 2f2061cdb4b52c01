# A late pledge cost the lock at the next handover

**Seen.** `swarm --stock --voters --sick-leaders --replay 77120008` broke `rejoin`. The lead passed through three grandmasters in 2 s, and at the last handover three devices were in holdover for 137 ms.

**Found by.** The swarm.

**Cause.** A device's first pledge to a released reign lasted 750 ms from when it was given. A successor waits for 750 ms from that reign's start. These devices were still bound to
the reign before, so they pledged late, and were still pledged when the successor came.

**Fix.** The 750 ms count from when the device first hears of the release. The leader relies on no more: `Mandate::acclaim` counts them from the release itself, which is earlier.

**Test.** `Pledge.ThatComesLateEndsAWarrantAfterTheReleaseWasHeard` and `TheSwarmFound.AThirdHandoverInTwoSecondsCostsNoLock`.

**Cost.** None.
