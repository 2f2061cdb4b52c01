# The rest of a native plant had no time source after the leader's trunk had blinked

**Seen** The uplinks of the zone with the leader and its quorum lost their carrier for a second. Every clock elsewhere was `unlocked` until the querier next asked, for up to 125 s.

**Found by.** A reviewer of [the fix for a lost join](bug-ptp-join-lost-beside-another-clock.md).

**Cause** The switch above had forgotten PTP's group, so no Delay_Req came down. Only nodes without a leader repeated that join, and they were all on the other side.

**Fix** A node that has no source, as a leader has none, repeats it every 2 s. Not every node does, since switches limit the rate of reports.

**Test** `test_a_switch_that_has_forgotten_ptp_is_told_again_by_a_leader_that_has_its_quorum`.

**Cost** One report on each leg every 2 s from the leader. Another maker's leader must repeat its own join.
