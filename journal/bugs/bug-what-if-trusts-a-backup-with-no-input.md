# `what-if` counted on a backup with no input

**Seen.** It said that nothing would go silent without the desk, and the output did.

**Found by.** An independent test.

**Cause.** It asked only whether the other stream arrives.

**Fix.** The receiver says whether the other source lacks an input that the selected one has.

**Cost.** One more field in a status. An older rack does not send it, and an armed route has none.

**Test.** `test_a_backup_with_no_input_is_not_counted_on`.
