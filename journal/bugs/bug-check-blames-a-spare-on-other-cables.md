# The checker blames a spare that is on another node's cables

**Seen.** In the rig, a spare on one amplifier's cables took another's place, and rightly played that one's routes. The report said that it "ran a route that nobody asked for".

**Found by.** A tester of the operator's tools, on real processes.

**Cause.** A rehearsal's evidence has one number for a node's cables and its place in the show. A real show's evidence keeps them apart, and is judged rightly.

**Fix.** The checker [follows a box to its place](bug-check-owes-swapped-boxes-nothing.md). Faults are judged by the cables, and requests by the place.

**Cost.** None.

**Test.** `test_a_night_with_a_spare_on_another_nodes_cables_breaks_no_promise`.
