# A change of keys through a symbolic link left the real file as it was

**Seen.** `corvane key change` replaced the link with a new file. A controller that read the real file kept the old keys.

**Cause.** The new file was renamed over the name that was given.

**Fix.** The link is followed first.

**Test.** `test_a_change_of_keys_through_a_link_reaches_the_real_file`.

**Cost.** None.
