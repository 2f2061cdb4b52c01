# `deploy` swapped two racks that had swapped names

**Seen.** The machines had their nodes' first names. After a swap with `was`, `deploy` gave each rack the other's service and key, so they changed feeds.

**Found by.** An independent test of the operator's tools.

**Cause.** A node went to the machine of its new name before the machine with its disk was asked for.

**Fix.** Its disk comes first, unless that machine now has a `holds`.

**Cost.** Adding a machine with a node's name no longer moves that node. `holds` does.

**Test.** `Placement.TwoNodesThatSwapNames*`.
