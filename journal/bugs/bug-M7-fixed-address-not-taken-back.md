# A sender never went back to its fixed address

**Seen.** After a second without it, red stayed on a link-local address that no receiver takes.

**Cause.** The present address was preferred to the show's.

**Fix.** The fixed address is preferred, and follows the node's settings.

**Test.** `test_a_sender_goes_back_to_its_fixed_address`.

**Cost.** None.

**Checked.** An independent reader read the fix and ran its case again, with no new variation; it held.
