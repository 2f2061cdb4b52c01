# A wider stream undid the crew's edits

**Seen.** An apply gave a stream two more channels. A trimmed delay went back to the file's, and an unpatched output sounded again, though the preview said that both were left alone.

**Found by.** An independent test of the control plane, on installed nodes.

**Cause.** The two files' routes were compared whole. One that differed in width or delay counted as dropped and added, so all its outputs were patched afresh.

**Fix.** `FileEdits` in `take_show.cpp` compares the files by output, and by source, delay and backup. The plan of an apply runs that same code on a draft to learn which routes must be proved. The preview and the checker's model follow.
Outputs that play a new route already are added with the rest, so that a later swap is as wide as the file's route.
An independent test then found that a rack of the last release, which still patches whole routes, lost a route with no consent, and that a restore's new field jammed its mailbox.
A rack now reports `patches_by_output`. Without that, the plan goes by whole routes and the field is left out. `OlderRack` in `tests/control/older_rack_test.cpp` shows both.

**Cost.** A file that changes only a route's delay no longer puts its stream back. A route whose delay equals the device's still counts as naming none.

**Test.** `tests/control/take_show_test.cpp`: `AWiderRoutePatchesOnlyItsNewOutputs`, and 2,000 seeds each of `AnApplyChangesExactlyWhatItsFileChanges` and `AFileOfMonoRoutesSoundsTheSame`.
