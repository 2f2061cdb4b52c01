# An overdue NMOS activation undid a later patch

**Seen.** An activation fell due while no controller led. The crew then patched its output with the stream that it had before, and the activation replaced that.

**Cause.** It gave way only if its outputs played something else than it had last seen.

**Fix.** The log keeps the outputs that each patch and recall names, and its time. The activation also gives way to any of those that is later than itself.

**Test.** `test_an_overdue_activation_gives_way_to_a_later_patch_that_leaves_its_output_as_it_was`.

**Cost.** About 12 bytes in the log for each edit or receiver, which older builds skip. Over 16 edits of one receiver count as all its outputs.
