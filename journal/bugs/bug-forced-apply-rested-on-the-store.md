# An apply with `--switched-off` was acknowledged though only the store had it, and forked the show

**Seen.** With every box off, it was acknowledged, and was gone once the store was lost. On an old store that heard nobody, it made a fork as soon as the network came back,
and requests stayed `pending` until somebody ran `show keep`: seeds 4410011 and 4067.

**Found by.** A review of the documented limits, and the swarm.

**Cause.** With every keeper excused, the store alone was a quorum, and "every node in reach has saved it" was true of no nodes.
The leader then gave its version to the first blank or older box that it heard, before it had heard those with a later one.

**Fix.** Without most keepers, the apply acts but is `pending` until a box's disk has a copy. A version that no box is known to have is handed out only after all running boxes have been heard.
If they run another side, the store gives way, and its applies end `unavailable`. Nothing acknowledged rests on them, and a retry runs on the boxes' version.

The first fix also held back the patch of a sheet for a plant that is off. The wait for a second copy is now listed by itself: `ASheet.ForAPlantThatIsOffIsQueuedWithItsLabels`.

**Cost.** With the whole plant off, the command exits 1 as `pending`. Boxes get such a version up to 1.2 s later if the controller has never heard one.

**Test.** `AForcedApply.*`, and both seeds. We did not wait for most keepers: a plant with two dead keepers could then never have a label or its first spare acknowledged.
So the apply rests on two copies, as a route does. If the store is lost and another apply is made while that box is off, the box shows a fork.
