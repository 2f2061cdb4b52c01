# An apply removed an absent receiver's routes without consent

**Seen.** With the store lost and a receiver off, a file put a route on top of an acknowledged one. The apply was
acknowledged, and the route was gone.

**Cause.** `check_unheard` looked only for lost streams and outputs.

**Fix.** An apply is also `unavailable`, without consent, if it gives an unheard receiver a new or wider route or
changes its displays.

**Test.** `plant.ShowEdits.AnApplyPutsNoRouteOverThoseOfAReceiverThatAnEmptyStoreHasNotHeard`, and
`AnApplyTakesNoOutputsFromAReceiverThatAnEmptyStoreHasNotHeard`.

**Cost.** Such an apply needs `--remove-routes` for a receiver that has been off since the controller started, even if
the store is current.
