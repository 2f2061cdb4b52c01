# `deploy` swapped two racks that had swapped names

**Seen.** The machines had their nodes' first names. After a swap with `was`, `deploy` gave each rack the other's service and key, so they changed feeds.

**Found by.** An independent test of the operator's tools.

**Cause.** A node went to the machine of its new name before the machine with its disk was asked for.

**Fix.** `deploy` refuses that, and asks for `holds`, since the machines may have been renamed too.
We first put the disk before the name. An independent test showed that two racks then stayed swapped once their `holds` had gone.

**Cost.** The crew must write two `holds`.

**Test.** `test_a_swap_of_names_moves_no_node_to_the_rack_of_its_new_name`, and the test after it.
