# An immediate NMOS salvo removed its own patch

**Seen.** A stereo stream was on two outputs with different delays. One salvo patched the second output and then disabled the first receiver. Both fell silent, and the patch got 500. With equal delays, or in the other order, the patch plays.

**Found by.** A tester of [an earlier fix](bug-nmos-split-stereo-loses-a-channel.md), on real processes.

**Cause.** The disabling removes every output of the split route as it was last listed, which is before the salvo's earlier entries. It waits only for lower receivers.

**Fix.** An immediate disabling of a split route also waits for earlier activations on its further outputs.

**Test.** `test_a_salvo_that_patches_a_second_part_and_then_disables_the_first_does_both` in `test_nmos.py`.

**Cost.** Such a disabling takes effect only once the earlier entry has been answered.
