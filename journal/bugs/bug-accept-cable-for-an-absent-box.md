# `accept-cable` accepted whatever round trip came next

**Seen.** The crew accepted a cable while its box was off. The box came back with 10 µs of delay one way, and said `locked`.

**Cause.** The order forgot the round trip, and the next one to be measured was taken for the cable, however much later that was.

**Fix.** The order accepts the median of the last five round trips, as an upper limit. It does nothing for a neighbour that does not answer.
The checker no longer excuses a delay that comes long after the order.

**Test.** `AcceptingACable.DoesNotCoverADelayThatComesLater`.

**Cost.** The order must be given while both ends run. Behind transparent switches a follower accepts only the way to its present master, so it may be needed again after a takeover.
