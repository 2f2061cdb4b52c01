# A member of etcd started alone beside a quorum

**Seen.** One machine was off while the other two were given new addresses in turn. It came back at a new address too, and made a second cluster of one.

**Found by.** An independent test.

**Cause.** By its own data all three had moved, and it had no quorum. It read the revisions of the two that were running, tied with them, and won as first in the list. Had anything been written meanwhile, it would have waited for ever.

**Fix.** A member gives its new address to any peer that has a quorum, and does not start alone while one has.

**Test.** `test_a_member_of_etcd_that_was_off_while_all_moved_in_turn_joins_the_other_two`.

**Cost.** None.
