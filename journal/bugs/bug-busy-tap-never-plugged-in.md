# A tap that was busy when first seen was never plugged in

**Seen.** On a loaded host a guest on a tap heard nothing for 300 s. The log said "cannot attach to the tap tap-red:
Device or resource busy".

**Cause.** A tap exists from the moment that `ip tuntap add` attaches to it, and is busy until that program lets go. The
wall socket looked in between, and tried each interface only once.

**Fix.** It tries again at every look, and tells only of the first refusal.

**Test.** `test_a_tap_that_is_busy_when_it_is_first_seen_is_plugged_in_once_it_is_free`.

**Cost.** None.
