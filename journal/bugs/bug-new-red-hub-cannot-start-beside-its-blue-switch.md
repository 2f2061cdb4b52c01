# A new red hub could not start beside its blue switch

**Seen.** After the first machine left the list, the restart that `deploy` asked for never made red whole.

**Found by.** An independent test.

**Cause.** Blue's hub became red's, and its running blue switch still had the machine's one port.

**Fix.** `deploy` reads which network each hub had, and swaps a group's two hubs if that keeps it.

**Test.** `test_no_hub_changes_its_network_when_a_machine_leaves_the_list`.

**Cost.** The first of a group is no longer always red's hub. A list that is reordered to begin with two hubs of one network still moves one.
