# `box replace` was acknowledged before the spare played, and with one cable out

**Found by.** A tester of the clients.

**Cause.** A device whose box changed had no part in the apply, since its table and its settings were the same.

**Fix.** It has a part, and proves each of its routes on both networks. A sender with no routes must be heard on both.

**Test.** `ShowEdits.AReplacementIsAcknowledgedOnlyOnceTheSpareIsOnBothNetworks`.

**Cost.** The answer waits until the spare has show time and its streams arrive. The spare takes its place as soon as before.
