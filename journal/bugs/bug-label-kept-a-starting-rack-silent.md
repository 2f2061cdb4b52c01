# A version of the show that waited behind scenes kept a starting rack silent

**Seen.** A rack was silent, or played its file's routes, for up to a second with both networks well.

**Found by.** The swarm (6400162, 41800017, 310001651, 550000083, 550001597, 550002197).

**Cause.** A rack does not play a table that lacks a version, since the version may have removed a route. A version waits in the mailbox behind edits, which wait for earlier scenes.
Most such versions only found the show or change a label.

**Fix.** The rack waits only for a version that changes its own part of the show, or one of its streams.
We did not let the version overtake the edits, which were read by the one before, nor hurry the scenes, which must keep their one sample.

**Cost.** None. A rack still waits for a version that does concern it: the wrong sound is worse than none.

**Test.** `CatchingUp.ItDoesNotWaitBehindScenesForAVersionThatChangesNothingThere`, and `ButDoesForOneThatRemovesItsRoute`.
