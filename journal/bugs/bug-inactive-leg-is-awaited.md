# A route waited for ever for a leg that its sender had turned off

**Seen.** An SDP marked its second section `a=inactive`. The route played from red, but stayed `pending`.

**Found by.** An independent test of foreign streams.

**Cause.** The reader passed over the direction attributes.

**Fix.** An inactive leg is not listened for, so the route ends as `unprotected`. A section's direction overrides the session's. If every leg is inactive, all are waited for, as before.

**Cost.** If the sender turns the leg on later, the route must be patched again to use it.

**Test.** `ForeignDescription.ALegThatTheSenderHasTurnedOffIsNotListenedTo`.
