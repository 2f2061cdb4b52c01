# The checker blamed a file that swapped a spare with another node's first box

**Seen.** The two boxes were silent for 1.3 s while they changed places, and `corvane check` called `play` and `gaps` broken.

**Found by.** A reviewer of the fix for a `box` line that silenced a node.

**Cause.** A spare that loses its place to a box that does not exist gets no excuse, and the checker knew only spares as boxes.

**Fix.** Another node's first box counts too, if no spare has followed it and the same file gives its place to a spare.

**Cost.** None. The checker then knew a box by its cables. It now [follows it to its place](bug-check-owes-swapped-boxes-nothing.md).

**Test.** `ShowEdits.TheCheckerLetsASpareChangePlacesWithAnotherNodesFirstBox`.
