# The preview said that an apply left an output alone, though it replaced the crew's delay there

**Seen.** The crew had patched another stream at 30 ms. A file changed its own route's delay on that output to 20 ms. The preview listed the output as left alone, at 20 ms.

**Found by.** A lead from an independent test of applies, shown on installed nodes.

**Cause.** The list gives each output as it will be after the apply, and did not say where that differs from now.

**Fix.** The row names the live delay that the apply replaces. The apply itself is as the manual has it: a delay belongs to its output, and the file's change of it is an edit.

**Cost.** None.

**Test.** `test_the_preview_names_a_delay_of_the_crews_that_the_file_replaces`.
