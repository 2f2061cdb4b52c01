# Edits that were to switch together were made only in part

**Seen.** Edits sent `together` were made at one receiver, and `superseded` at another, where an armed change had altered the route 0.1 s
before their sample (`swarm --harsh --armed --replay 53000090`).

**Cause.** They were checked against the routes as they were when they came.

**Fix.** They must also be possible after the armed changes that come before their sample, or they are refused.

**Test.** `Words.NoRackSwitchesForASwapWhoseRouteAnArmedChangeIsAboutToRemove`.

**Cost.** None.
