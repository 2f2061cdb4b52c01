# A Sync with no signature was taken in the name of our own grandmaster

**Seen.** Two plants with one show file and different keys shared a network. In about one start of three, a device never got
show time, and `test_a_device_does_not_play_another_plant_that_has_the_same_show_file` failed.

**Cause.** A Sync has no extension, so it needed a signature only if its sender's identity began with the same five bytes
as the receiver's. But those bytes hold a node's rank and part of its uid. So the other plant's Syncs were taken, and
paired with our Follow_Ups. Anyone on the network could have sent such Syncs.

**Fix.** Every message in the name of a neighbour that is one of our clocks needs a signature.

**Test.** `Signature.ASyncInTheNameOfOurNeighbourIsDroppedUnlessItIsSigned`.

**Cost.** A Sync's signature trails the message. A transparent clock of another maker that cuts off such bytes now passes
no time in a plant with keys; none has been tried.
