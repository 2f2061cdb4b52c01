# A spare played a stranger on a feed, or knew the sender only on a cut leg

**Seen.** Where only the device's disk knew a feed's sender, a spare or an empty disk played any sender that it heard alone. Where `stream add` had seen one leg, a spare was silent once that leg was cut.

**Found by.** An independent test, and random runs of a feed.

**Cause.** What a device learnt stayed on its disk.

**Fix.** A box reports its bindings, and the leader commits what is new as a version of the show, outside its document. Settings name the sender. A box that has only a show file takes no unnamed sender until it has those. See [the design](../what-outlives-a-disk.md).

**Test.** `FeedSendersOfAPlant`, and `test_a_box_that_has_lost_its_disk_does_not_play_a_stranger…`.

**Cost.** The show's version rises once or twice for each feed, which no longer spoils an apply that was compared just before. A binding is shared only once most keepers are on. Emptying a disk no longer unbinds a feed; `stream bind` does.
