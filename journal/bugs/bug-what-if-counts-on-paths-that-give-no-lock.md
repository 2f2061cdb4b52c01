# what-if counted on paths that give no lock

**Seen.** It called the loss of the leading grandmaster on trunks `protected`, and a rack with `mute_when_unlocked` fell silent. It did the same for a cut that left only a grown round trip, or a switch without PTP.

**Found by.** Two independent tests.

**Cause.** Any path to a grandmaster counted as a lock. On trunks it also reasoned about the show's switches, which are not there.

**Fix.** A clock is uncertain if it now reaches its leader by trusted links, and would not. On trunks, that is a link on one network with the present leader. There a question about only the show's switches is refused, unless it takes a whole network's.

**Test.** `WhatIf.APathThatGivesNoLockIsNotCountedOn`, and `WhatIfOnTrunks.IsTrueOrSaysThatItCannotTell`.

**Cost.** On trunks the loss of the leader is `unknown`. The controller does not know which nodes share a machine, and a note says so.
