# An apply that made routed streams heavier was not held to the trunks

**Seen.** `packet_samples` went from 48 to 6 on two streams behind a line of 22 Mb/s. The apply was acknowledged, though `deploy` refused the same file for its 34 Mb/s.

**Found by.** An independent test.

**Cause.** The trunks were asked only whether the apply's new routes made things worse, and the present routes were priced by the next version on both sides of that comparison. The next version also had the present one's tick.

**Fix.** The load after the apply, at its own latency, is also compared with the load before it. A plant that is too full already still takes an edit that adds nothing.

**Test.** `test_a_deployed_plant_refuses_what_its_trunks_cannot_carry_and_names_a_node_that_has_no_port`.

**Cost.** One more pass over the routes for each version of a deployed plant.
