# The checker called a gap at a seam reported once too often (W12)

**Seen.** A route with a delay of 10 samples was replaced in mid-packet by one with none, while the sender was off. Each route rightly reported its part of that packet, and `gaps` broke.

**Cause.** Two reports were allowed only where one route began on the very sample on which the other ended. After a longer delay, the next begins a few samples later.

**Fix.** Two routes may each report a packet that they share. A third report still breaks `gaps`.

**Test.** `test_changeover.py::test_a_packet_that_two_routes_share_may_be_reported_by_each_and_no_more`. **Cost.** None.

**Checked.** An independent reader read the rule and ran its planted third report; it held.
