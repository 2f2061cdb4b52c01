# A node in a time namespace got no time on a memory port, and blamed the switches

**Seen.** Its frames were dropped as too old, or never read.

**Found by.** An independent test.

**Cause.** A frame's stamp is a reading of the raw clock, which both ends must share.

**Fix.** The jack notes its clock as it greets a plug. A plug whose own readings before and after do not enclose that refuses the link, and logs why.

**Test.** `MemoryPorts.APlugRefusesASwitchThatReadsAnotherClock`.

**Cost.** None.
