# An apply was acknowledged before a receiver that it touched had been heard

**Seen.** Just after a start with an empty store, an apply that altered a stream was acknowledged before a receiver of
that stream had switched. It was too if that receiver was out of reach.

**Cause.** The apply's parts were planned from the store's tables, which lacked the route.

**Fix.** An apply waits for the receivers that are in reach to be reconciled. Any other unheard receiver gets a part for
every stream that the apply alters.

**Test.** `plant.ShowEdits.AnApplyThatAltersAStreamWaitsForAnUnheardReceiverThatMayPlayIt`.

**Cost.** An apply that alters a stream stays `pending` on every receiver that has been off since the controller
started. It takes effect at the others.

**Checked.** An independent reader ran the case again, and 270 fresh swarm nights with `--edits --stores`; it held.
