# `check` excused a box that gave up its place unasked

**Seen.** A box's evidence was edited so that it left its place and dropped its routes. `check` said nothing, if the box had restarted or the show had been applied to since it started.

**Found by.** A reviewer of the fix for [a replaced box](bug-check-blames-a-replaced-box.md).

**Cause.** Any restart, and any apply however old, was taken for a possible replacement.

**Fix.** A box that has left is held to its table, unless another box has that table meanwhile, or the show has changed since the table was first held, or a request may have left no record.

**Test.** `test_a_restart_does_not_excuse_a_box_that_gives_up_its_place_unasked` in `tests/blackbox/test_show_evidence.py`.

**Cost.** None.
