# A spare from an earlier plant took the place of a box that was merely off

**Seen.** A spare had replaced an amplifier on an earlier night. The plant was started afresh from a newer file, with that amplifier. Next day the spare was switched on first.
With no request it took the place and played its routes, and the amplifier was listed as a spare.

**Found by.** A tester of the fix for [one old disk](bug-one-old-disk-reverts-a-new-plant.md).

**Cause.** A spare whose version the store lacks is given its place back, since an apply that overrules absent nodes must not undo a replacement. That was done even where there had been no apply.

**Fix.** It is done only once the store's show has had an apply. Until then the spare is released, as any box of a history that has lost.

**Cost.** If the store and most disks are lost, and those nodes take a file that is neither the show's first nor names the spare, the replacement must be made again.

**Open, with no fix possible.** After an apply the spare still takes the place: `old-spare-takes-a-place-after-an-apply`. A spare replaces an amplifier, and is switched off. The store and the other disks
become empty, and those nodes start from a newer file, and take an apply. The spare returns, and the amplifier's own box has not been heard.

If that was a fresh start and the box is merely off, the spare must stay a spare. If the disks were lost and the box is dead, the spare has the last copy of an acknowledged replacement, and must play.
Every disk and message is the same on both nights, and that includes the file that each history began from, so comparing those would not help. A box that is off cannot be told from one that is dead.
The rule that is kept gives those outputs sound on both nights, and `box replace` gives the place back.

That argument needs a box that the new plant has never heard. If only an earlier leader of the new plant has, the store could tell, but it does not keep which version each box last ran, and that was not built.

**Test.** `StartedAfresh.ASpareOfTheEarlierPlantTakesNoPlaceFromABoxThatIsOff`.
