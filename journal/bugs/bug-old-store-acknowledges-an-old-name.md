# An older store acknowledges a patch under a former name (open)

**Seen.** An apply renamed a receiver. The controller restarted on an older store, and took a patch for the old name before it had heard a node. It was acknowledged and played on that receiver, and the checker called `ack` and `play` broken.

**Found by.** The last check of the promises.

**Cause.** A waiting request is given up only if its name has gone to something else. The checker allows no name that has merely gone.

**Open.** The case is `old-store-acknowledges-an-old-name`. No fix has been built. One of the two should yield.
