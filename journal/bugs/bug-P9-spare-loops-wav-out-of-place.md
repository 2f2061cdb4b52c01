# A box without a show file played its WAV out of place

**Seen.** Its track was 1.4 s from the same track on another box.

**Cause.** It looped from 1970, since only the file had the show's `start`.

**Fix.** A sender's settings carry `start`. An apply that changes `start` used to be ignored, and is now refused.

**Test.** `test_a_box_without_a_show_file_loops_its_file_in_step_with_one_that_has`.

**Cost.** A new field in `NodeSettings`.
