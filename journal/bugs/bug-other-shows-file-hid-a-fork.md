# A rack that was started with another show's file hid a fork, and played its old table

**Seen.** It took the running version without question, and loaded a table from the other side of a fork. That had a higher number, so it took no later version.

**Found by.** The swarm, seed 550001632.

**Cause.** With another show's file, a box passes over its disk's settings, and reports as blank. Its table is kept for each show, and came back.

**Fix.** When such a box is given its old place in its old show, it takes its disk's settings first. The leader then sees what it ran.

**Cost.** One more exchange, during which the box runs its old settings.

**Test.** `ShowRegister.ARackThatStartsWithAnotherShowsFileStillShowsTheForkOnItsDisk`.
