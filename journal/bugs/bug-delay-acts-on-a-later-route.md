# A delay was given to the route that a later apply put on its output

**Seen.** `swarm --edits --keys --replay 36150020`. A delay waited for its sample with other edits. An apply removed the route that it was to delay, and put another there.
That one played with the delay, which nobody had asked for. The night's lost stores had no part in it.

**Found by.** The swarm.

**Cause.** A later request waits for a near cue that touches its outputs. With its route gone, the cue's edit came to nothing, and so seemed to touch none. The apply went ahead,
and the edit was then worked out afresh on the new route.

**Fix.** A cue also touches the outputs that its edits name, whatever they come to at present.

**Test.** `ShowEdits.ADelayWhoseRouteAnApplyRemovesDoesNotDelayTheRouteThatTheApplyPutsThere`.

**Cost.** Such a request waits for the cue, about 200 ms at most, as it would for any other.
