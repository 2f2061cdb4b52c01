# A snapshot from another build could put any byte in a flag

**Seen.** `Snapshot.OneFromABuildWithOtherFieldsIsRefused` failed under the sanitizer for undefined behaviour.

**Found by.** `make sanitize`.

**Cause.** A `bool` was copied from the bytes unchecked.

**Fix.** It is read as a byte, and any but 0 and 1 is refused.

**Cost.** None.

**Test.** That one, under the sanitizer.
