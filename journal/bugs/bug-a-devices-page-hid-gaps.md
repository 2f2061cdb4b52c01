# A device's page hid gaps and outages

**Seen.** One stream's loss filled a desk's list of 50 gaps, and the vocal's gap was gone with no word. "Lately over" named the desks, and not the senders. An amplifier that had been off for 5 s read "Gaps 0".

**Found by.** An independent test of the console.

**Cause.** The list dropped its oldest. An alarm that was over kept only its last title, and as many senders as receivers meant "at" the receivers. A box that is off counts nothing.

**Fix.** The list drops the oldest gap of the stream that has most, and counts what it drops. A past alarm keeps its earlier titles. Senders are named if all their routes suffer and the receivers' others do not. The page lists the times at which the device was lost.

**Cost.** Up to six titles for each alarm.

**Test.** `test_a_storm_of_one_streams_gaps_hides_no_other_gap`, `GapsOfTwoSendersAreNotBlamedOnTheTwoDesksThatTakeThem`, and `test_a_dead_rack_leads_the_verdict_beside_a_cut_cable_and_its_page_has_the_outage`.
