# A backup or an export to standard output had a sentence written into it

**Seen.** `corvane backup /dev/stdout > FILE` exited 0, and `restore` refused the file.

**Found by.** An independent test of backups.

**Cause.** The command said where the file was, on the same output.

**Fix.** It prints nothing else if the file is its standard output.

**Cost.** None.

**Test.** `test_a_file_that_goes_to_standard_output_has_nothing_added`.
