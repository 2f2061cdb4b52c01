# `route export FILE` on a full disk destroyed the earlier export

**Seen.** The command failed, and left the file cut short.

**Found by.** Reading the code, and then an independent test of the operator's tools.

**Cause.** It opened the file itself for writing. `backup` already wrote a new file and renamed it.

**Fix.** All use one `write_file()`, which keeps the earlier file's permissions.

**Cost.** The folder must be writable. A new backup has the usual permissions, and no longer 600; it holds no key.

**Test.** `test_a_file_that_cannot_be_written_whole_leaves_the_earlier_one`.
