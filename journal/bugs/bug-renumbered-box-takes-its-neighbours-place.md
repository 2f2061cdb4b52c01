# After racks were renumbered, a box that lost its disk took its neighbour's place

**Seen.** An apply renamed `wedge-1` and `wedge-2` to `wedge-2` and `wedge-3`. Box `wedge-2` restarted with an empty disk, was given the node `wedge-2`, and played the other rack's sound whenever that was off.

**Found by.** A tester of the operator's tools.

**Cause.** Only the box's own disk said which of the two nodes with that name it filled. Without it, the present name won.

**Fix.** The leader remembers the place that each box was heard in. Where two nodes have had a box's name, it gets the one that it had, or that no other box in reach has.
The first fix knew a box by its name alone. A reviewer of it gave two boxes their new names, and each played the other's sound. So a box is known by its network cards.

**Still open.** A leader that has heard neither box in its place goes by the present name: `renumbered-box-before-its-neighbour-is-heard`. To record the box in the show at the apply was weighed and not built. A rig that is started
from the new file gives its boxes the new names, and each would then get its neighbour's place.

Nor can it tell a spare under the old name from a spare for the neighbour under its new one, while that neighbour is off: `spare-takes-the-place-of-a-neighbour-that-is-off`.
The first fix had that night right and the relabelled boxes wrong, and the two nights look the same to the leader.

**Cost.** None.

**Test.** `TwoBoxes.ABoxWhoseNameHasGoneToItsNeighbourKeepsItsPlaceWhenItLosesItsDisk`, and `ABoxThatIsGivenItsNodesNewNameKeepsItsPlace`.
