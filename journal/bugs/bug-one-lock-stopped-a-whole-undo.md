# One lock stopped a whole Undo

**Seen.** After a recall that had left out a locked output, Undo took nothing back on any rack.

**Found by.** An independent test of the console.

**Cause.** Undo patched whole routes again, and so named the locked output, which had not changed. That refuses the whole request.

**Fix.** Locked outputs are cut out of its edits. If one of them would have changed, the reply names it.

**Cost.** None.

**Test.** `test_undo_of_a_recall_takes_back_all_but_the_locked_outputs`.
