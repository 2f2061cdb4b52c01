# `route export` aborted when its output could not be written

**How it showed.** `corvane route export >/dev/full` aborted. An export that fitted in the output buffer would have been lost with exit code 0.

**Found by.** A tester of the operator's tools.

**Cause.** `fmt::print` throws when its write fails, and nothing checked the last flush.

**Fix.** Any command whose printing fails says so, and exits with 2. An export checks its flush too.

**Cost.** None.

**Test.** `test_an_export_to_a_full_disk_is_an_error_and_no_crash`.
