# A clock read freed memory after an apply, and locked 50 µs out

**Seen.** An apply added devices behind a transparent switch. A device that had heard no clock yet then took a one-way delay for
cable.

**Cause.** A link kept a span of its port's list of cabling, and the apply reallocated the list.

**Fix.** A link keeps nothing of the settings by reference. It is given them when it meets a neighbour, and again at every apply.

**Test.** `AnApplyThatAddsDevices.LeavesAClockThatHasHeardNobodyHeldToItsCables`.

**Cost.** None.
