# Two nodes on one machine took each other's messages

**Seen.** Both ran without a word, and no route was acknowledged again.

**Cause.** Both could bind the control port on one address.

**Fix.** A node claims its interfaces and starting addresses by a name in the abstract socket namespace, and the second
refuses to start.

**Test.** `test_a_second_node_on_the_same_addresses_refuses_to_start`.

**Cost.** None.

**Checked.** An independent reader read the fix and ran its case again, with no new variation; it held.
