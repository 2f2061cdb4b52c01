# A `declare-off` outlived the voters' return, by way of an older disk

**Seen.** The grandmaster's switch was cut off for a second, while the declared voters came back. The plant then split, and the rest of that half restarted on older disks. It said locked with one voter of three, in 3 nights of 30.

**Found by.** The limits in the design, which described it and had no test.

**Cause.** A grandmaster or a voter took a declaration from before its own power-up if its disk had that declaration. The disk was to show whether voters had come back, and an older one does not.

**Fix.** No clock takes a declaration that has had no quorum since its power-up.

**Cost.** The order must be given again after any restart of a clock that the quorum needs, and not only after one of over 1.5 s. Sound goes on meanwhile, marked.

**Test.** `ADeclaration.ThatACutOffSwitchKeptIsNotTakenByAGrandmasterOnAnOlderDisk`.

`swarm --armed --meet blackout` 555600150 showed that cost: two voters restarted within 0.1 s of the order, before its first quorum, and the plant locked 10 s later. The checker now also lets an order lapse if such a restart comes within its first 2 s.
