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

**Checked.** An independent reader broke it. A store that had heard only a few nodes for 5 s acknowledged an apply that
removed a stream which it did not know, with its route. Until most nodes are heard, an apply now needs consent for every
unheard receiver, unless the store has a show of its own and a spare is waiting.
Test: `ShowEdits.AStoreThatHasHeardOnlyAFewNodesRemovesNoStreamThatItDoesNotKnow`.

**Since mended.** An apply that most nodes missed, and an old store while a spare waits: see [the page on quorums](bug-apply-that-most-nodes-missed.md).
