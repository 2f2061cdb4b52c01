# `deploy` moved a node that was renamed back to its first name

**Seen.** Two nodes and their machines were renamed, and the nodes then got their first names back. `deploy` put each on the machine of its name, away from its disk, and asked nothing.

**Found by.** A review.

**Cause.** It asked only about a node whose name was not that of its service.

**Fix.** It also asks about one that has had its present name before.

**Test.** `test_nor_does_a_swap_back_to_the_first_names`.

**Cost.** None.
