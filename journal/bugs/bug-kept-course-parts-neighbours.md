# A course kept from an earlier leader parted neighbours

**Seen.** Night 580000697: 52 µs, as a delay one way ended. Harsh night 5200115: 296 µs, after bad stamps.

**Found by.** The swarm.

**Cause.** A new leader came in with a large error, and clocks behind poor paths kept the last leader's course, as if it were within a microsecond of the new one's. In the first night, a clock that left that course took this for a move to another time, and ignored its neighbours' courses for 440 ms, as they did its own. In the second, the former leader offered its old course as the best, 330 µs from its successor's.

**Fix.** In telling a move, such a course counts as no surer than the path to the new leader. If that leader is heard over 100 µs away, the course is ranked below any good one.

**Test.** `TheSwarmFound.AFormerLeaderDoesNotDrawNeighboursFromItsSuccessorsTime`. The first half has no test of its own: its night passed with it, and then came to [echo at another moment](../kept-nights.md#traced-and-open).

**Cost.** Clocks send courses during such a takeover. [To rank every such course lower](../kept-nights.md#what-was-tried) cost sound.
