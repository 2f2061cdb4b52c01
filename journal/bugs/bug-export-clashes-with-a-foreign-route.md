# An export did not load after an apply had taken a foreign stream's name or group

**Seen.** The crew patches a foreign stream `dj`, and then applies a file that adds a stream `dj`, or one on its group. The apply was
acknowledged, and the export was a file that the reader refuses.

**Cause.** A patch and the file reader check for this clash, and an apply did not.

**Fix.** The apply is refused, and names the foreign stream and its receiver. A clash that a show already has does not stop other applies.

**Test.** `test_an_apply_that_gives_a_stream_the_name_or_group_of_a_patched_foreign_one_is_refused`.

**Cost.** None.
