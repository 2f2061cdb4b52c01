# An armed edit with `if_version` overwrote a later patch

**Seen.** The edit was acknowledged, and the patch that had been made while it waited was gone.

**Found by.** An independent test of the clients and connectors.

**Cause.** The condition was tested only when the edit was armed.

**Fix.** A change of the routes disarms such an edit, which ends `superseded`. Its receipt is marked in a field that older builds have, since they would refuse a new one. An edit is also refused if another is about to switch.

**Cost.** A rack of an older build tests the condition only when it arms the edit. In a request for several receivers, the others still switch.

**Test.** `AtTheDesk.AnArmedEditForAVersionSwitchesOnlyIfTheRoutesAreStillTheSame`.
