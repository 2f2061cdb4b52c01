# A node would not start on one network

**Seen.** It exited if one interface was missing, or lacked its fixed address.

**Cause.** Either interface's trouble was fatal.

**Fix.** It warns, and takes that network up when it comes. It fails only if neither is usable.

**Test.** `test_a_device_starts_on_one_network_and_takes_up_the_other_when_it_comes`.

**Cost.** One mistyped interface name is now a warning.

**Checked.** An independent reader read the fix and ran its case again, with no new variation; it held.
