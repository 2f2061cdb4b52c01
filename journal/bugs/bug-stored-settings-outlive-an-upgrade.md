# Settings that an earlier build had stored held no cable to its length

**Seen.** After an upgrade, nodes that had kept their disks still had T18, until the next apply.

**Cause.** A node's stored settings outrank its file, and were sent again only for another version of the show. Earlier builds put no lengths in them.

**Fix.** A host says in its report that such settings are outdated, and a switch reports them under an earlier number. The controller sends both the present version again.

**Test.** `SettingsThatAnEarlierBuildStored.AreReplacedSoThatEveryCableIsHeldToItsLength` and `GiveWayInASwitchToThoseOfTheSameVersion`.

**Cost.** One more field in a host's report. Until an upgraded controller has reached it once, such a node still believes its first round trip.
