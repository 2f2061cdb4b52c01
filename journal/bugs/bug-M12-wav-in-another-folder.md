# A sender went silent if its WAV was in another folder than the controller's

**Seen.** The desk played until it heard the controller, and then sent silence, shown as protected.

**Cause.** The controller sent its own absolute path.

**Fix.** Settings also carry the path as written. The sender looks for that from its own show file's folder first.

**Test.** `test_a_sender_plays_the_file_beside_its_own_show_file_wherever_the_controller_has_that`.

**Cost.** A new field in `Input`. A show that an earlier build stored gets the written paths at its next apply.
