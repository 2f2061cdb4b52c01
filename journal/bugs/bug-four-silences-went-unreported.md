# Four kinds of short silence went unreported, and one packet was reported for nothing

**Seen.** Outputs were silent for 5 to 280 ms with no gap, most just after a start. A box that took another place reported its last packet as lost.

**Found by.** The swarm.

**Cause.** Five.

- A change of latency replaces every route. One that had joined its stream, and still waited for a packet, forgot that it was owed (560000362, 550005989).
- A patch begins after the newest packet that has come. From a sender on another time that was up to 250 ms ahead, and the whole patch waited with it (560006221, 6100200).
- The wait for a table was reported by the first route to play, and so not if the backlog removed the route (560008978).
- A route's stop dropped all the notices of its output, also those of the route before it. A power cut then lost them (560001478).
- A receiver that shut down stopped its routes at that instant, and so inside a packet that was yet to be sent (560006617, 560008281, 560009788).

**Fix.** In turn: such a route stays owed. A packet from over 50 ms ahead does not put a patch off. A route that is lost during the wait reports it. A stop drops only its own stream's notices. A shutdown stops before what is still on its way.

**Cost.** None on the path of a packet. Notices are still lost if two routes of one stream stop on one output within 100 ms of a power cut.

**Test.** The last three of `Patching.*`, `Condensing.TheLastGapOfAStoppedRoute*` and `test_the_wait_of_a_route_that_is_removed_before_it_has_played_is_a_gap_too`.
