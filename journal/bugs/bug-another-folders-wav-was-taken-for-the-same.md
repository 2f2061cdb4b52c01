# Another folder's WAV file was taken for the one that played

**Seen.** Each night had a folder, with its own `track.wav`. An apply of Saturday's file made "no change", and Friday's track played on, even after `show reset`. After a show's folder was renamed, nothing could give its sender the new path.

**Found by.** An independent test.

**Cause.** The controller opens no file for a client. So that a second laptop can apply the same show, it gave any `wav` the path that the running show had for that name.

**Fix.** The command compares the two files where it can see both, and otherwise asks whether the sender can read the old one. It names those that are to come from its own folder, in `other_wavs`. A removed stream's path is no longer inherited.

A digest of each file in the show would also catch a laptop that cannot see the old file. But a file that the crew replaces in place would then be silent until the next apply, and today it plays.

**Test.** `test_a_sender_with_no_show_file_follows_its_wav_to_another_folder_unless_that_has_a_copy`.

**Cost.** `show diff` and `show apply` of a show with WAV files fetch an export first. A sender with a show file of its own still looks beside that first, as the manual says.
