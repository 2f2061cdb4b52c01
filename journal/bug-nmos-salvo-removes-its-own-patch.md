# An immediate NMOS salvo removed its own patch

**Seen.** A stereo stream was on two outputs with different delays. One salvo patched the second output and then disabled the first receiver. Both fell silent, and the patch got 500. With equal delays, or in the other order, the patch plays.

**Found by.** A tester of [an earlier fix](bug-nmos-split-stereo-loses-a-channel.md), on real processes.

**Cause.** The disabling removes every output of the split route as it was last listed, which is before the salvo's earlier entries. It waits only for lower receivers.

**Open** (`nmos-salvo-removes-its-own-patch`). It came with the splitting of routes. Waiting for a further part's receiver too has not been tried.
