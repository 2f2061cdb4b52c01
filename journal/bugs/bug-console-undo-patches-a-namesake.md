# The console's Undo patched another stream that had been given the name

**Seen.** `keys` was unpatched. Applies renamed it, and added a new `keys`. Undo patched the new one.

**Found by.** A tester of the clients, on real processes.

**Cause.** The undo list holds names, and the API gives nothing else to know a stream or a receiver by.

**Fix.** Each entry has the show's version, and Undo declines under any other.

**Test.** `test_undo_does_not_patch_a_stream_that_has_been_given_the_old_ones_name`.

**Cost.** No change from before an apply can be undone. Each change and each Undo makes one more read.
