# A standby that could not use the store kept the lease

**Seen.** A standby with another show's file took the lease when the leader restarted, and the sound controller never
led again.

**Cause.** Only a controller that was leading could make way.

**Fix.** A controller that has the store and refuses it, or cannot read it, gives up the lease whenever there is a
standby.

**Test.** `routing.Recovery.AControllerThatRefusesTheStoreMakesWayForAStandby`.

**Cost.** None.

**Checked.** An independent reader ran the case again, but did not vary it; it held.
