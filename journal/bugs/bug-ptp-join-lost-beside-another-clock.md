# Native nodes stayed without their grandmaster after a trunk had blinked

**Seen** A tower's uplinks lost their carrier for a second, with another maker's clock on its switch. Its streams came back at once, but it ran on an island's time until the querier next asked, for up to 125 s.

**Found by.** A tester of the core's time and sound.

**Cause** The switch above had forgotten PTP's group. A node repeated that join only when nothing at all came for it, and the other clock's messages counted.

**Fix** It also repeats that join every 2 s while it has no grandmaster, or one without a quorum.

**Test** `test_a_switch_that_has_forgotten_ptp_is_told_again_though_another_clock_is_heard`.

**Cost** One report on each leg every 2 s, from such a node. A join that is lost on one leg alone still waits for the querier, or for the other leg to fail.
