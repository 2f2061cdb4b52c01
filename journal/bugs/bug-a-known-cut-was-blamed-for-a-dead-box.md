# A known cut was blamed for a dead box, and routes that played were said to fail

**Seen.** With one blue uplink cut, a dead wedge made the verdict name the cable, "with red at fault too". Losing red then "failed" 25 routes, of which 10 played on, and the leading alarm was a loss of power. A box with swapped cables was only "lost", with advice to check its power.

**Found by.** An independent test of the console.

**Cause.** A break took the blame for every failing route that it touched or hid, whatever had failed that route. An unseen route counted as one with gaps.

**Fix.** A route with a lost end is blamed on that end alone, and a known break waits 1.2 s before it takes the blame for a new failure. Routes that are only out of sight are counted apart (`unseen_routes`), and still make the verdict Failing. A lost box whose link lights are on gets advice on swapped cables.

**Cost.** A known cut turns from unprotected to failing 1.2 s later. The verdict does not wait.

**Test.** `AKnownCutIsNotBlamedForABoxThatDiesBeyondIt`, `AZoneBeyondTwoBreaksHasNotLostPowerAndItsOwnRoutesAreOnlyUnseen`, `ALostBoxWhoseLinkLightsAreOnMayHaveItsCablesSwapped`, and `test_console_alarms.py`.
