# A spare from an earlier plant took the place of a box that was merely off

**Seen.** A spare had replaced an amplifier on an earlier night. The plant was started afresh from a newer file, with that amplifier. Next day the spare was switched on first.
With no request it took the place and played its routes, and the amplifier was listed as a spare.

**Found by.** A tester of the fix for [one old disk](bug-one-old-disk-reverts-a-new-plant.md).

**Cause.** A spare whose version the store lacks is given its place back, since an apply that overrules absent nodes must not undo a replacement. That was done even where there had been no apply.

**Fix.** It is done only once the store's show has had an apply. Until then the spare is released, as any box of a history that has lost.

**Cost.** If the store and most disks are lost, and those nodes take a file that is neither the show's first nor names the spare, the replacement must be made again.

**Open.** After an apply the spare still takes the place: `old-spare-takes-a-place-after-an-apply`. The file that each history began from could be kept with a box's settings and compared. That was not built:
a new store with a newer file, whose apply overrules the nodes, has another beginning too, and there the spare must keep its place.

**Test.** `StartedAfresh.ASpareOfTheEarlierPlantTakesNoPlaceFromABoxThatIsOff`.
