# `check` held a replaced box to its spare's routes

**Seen.** After `box replace` of a box that still ran, the next acknowledged route broke `ack`, though the spare played it.

**Found by.** A tester of the clients.

**Cause.** A real show's evidence is pooled by the place in each segment's header. Nothing recorded that a running box had left that place, or taken another.

**Fix.** A box writes `place` at both, and its later records go to the new place. One that has left is not compared with its spare's tables. Nor is one that is cut off, while another box has the newer table at the same time.
A box that leaves with no new version of the show is still held to the table that it had.

**Test.** In `tests/blackbox/test_show_evidence.py`: `test_a_replaced_box_that_runs_on_is_not_held_to_its_spares_routes`, and the two after it, which plant violations.

**Cost.** One new record.
