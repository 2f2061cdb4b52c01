# The console patched a stranger's announcement for a stream that was playing

**Seen.** `dj` was routed from a file, and another sender announced `dj`. Patching that column to more outputs played the other sender.

**Found by.** An independent test.

**Cause.** The console asks for a foreign stream's SDP by name, and was always given the announcement.

**Fix.** A routed stream claims its name too, so the answer is 409 if the announcement is of other groups. `announced=true`, which `--sap` now sends,
still gives the announcement.

**Test.** `test_a_name_that_one_stream_is_routed_under_and_another_announces_gives_neither`.

**Cost.** After a sender has moved to another group, the console patches it only once its old routes are gone.
