# Removing the running controller with its switch killed it

**Seen.** The apply was acknowledged, and the controller then crashed, at every restart too.

**Cause.** The alarms explore the plant from the controller's own cable. From a removed switch they reached nothing, and then read
an empty optional.

**Fix.** The alarms allow for switches that they cannot reach, so such a store opens. An apply that removes the controller which
takes it is refused.

**Test.** `Recabling.LeavesAShowThatOpensAgainAndGivesEveryNodeItsSettings`.
`AnApply.ThatRemovesTheControllerWhichTakesItIsRefused`.

**Cost.** Replacing the only controller takes two applies: add the new one, and remove the old one once the new one leads.

**Checked.** An independent reader had the old build poison a store in this way. The new build opened it, kept the patch and the scene, and took the first file back; it held.
