# A route that was wider than its sound card never stayed on its backup

**Seen.** The backup filled in, but was not selected, so the route went back to the first source by itself.

**Found by.** Reading.

**Cause.** Such a card sounds each block on the outputs that it has, and refuses it so that a gap is reported. Only accepted blocks counted towards the 20 ms.

**Fix.** A block counts if it was needed, and was handed over before its deadline.

**Cost.** A rack whose card is unplugged now fails over with its neighbours.

**Test.** `ABackupSource.IsSelectedThoughTheCardLacksSomeOfTheRoutesOutputs`.
