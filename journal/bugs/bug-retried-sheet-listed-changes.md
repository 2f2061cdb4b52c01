# A sheet that was sent again listed a change, said "acknowledged", and did not make it

**Seen.** It had ended under its `--id`, and somebody had changed a label since.

**Found by.** An independent test of sheets.

**Cause.** The preview compares the file with the plant, but a retry only repeats the first outcome.

**Fix.** The command looks its id up first, and says that the file is not carried out again.

**Cost.** One more round trip with `--id`.

**Test.** `test_a_sheet_that_is_sent_again_under_its_id_lists_no_change_that_it_will_not_make`.
