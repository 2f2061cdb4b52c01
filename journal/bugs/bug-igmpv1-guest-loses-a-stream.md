# A guest with IGMPv1 lost a stream that its neighbour left

**Seen.** Breaks of up to 10 s.

**Found by.** An independent test.

**Cause.** Such a host may take 10 s to answer a query, and the switch waited 0.25 s.

**Fix.** No leave ends a membership that has had an IGMPv1 report. The RFC's timer would not do, since a neighbour's quicker reports suppress the old host's.

**Test.** `Membership.ANeighboursLeaveCostsAGuestWithIgmpV1NothingAndOnlyItsSilenceEndsTheStream`.

**Cost.** Such a stream flows for up to 30 s after its last listener has gone.
