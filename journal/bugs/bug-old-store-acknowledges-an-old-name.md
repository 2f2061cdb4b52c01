# An older store acknowledges a patch under a former name

**Seen.** An apply renamed a receiver. The controller restarted on an older store, and took a patch for the old name before it had heard a node. It was acknowledged and played on that receiver, and the checker called `ack` and `play` broken.

**Found by.** The last check of the promises.

**Cause.** A waiting request is given up only if its name has gone to something else. The checker allows no name that has merely gone.

**Fix.** It went with the old control plane (`ceeb6183`). Its case of `c984229` passes unchanged.

**Test.** `Mailboxes.AnOldStoreCarriesOutNoPatchUnderARacksFormerName`.
