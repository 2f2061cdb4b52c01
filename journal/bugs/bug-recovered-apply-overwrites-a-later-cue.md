# An apply that came back with the show replaced a cue that had switched after it

**Seen.** A change was armed, and a file patched the same output before its time, while one receiver was cut off. The cue switched, and the store was lost. When that receiver was heard again, it alone went to the file's route.

**Found by.** A reviewer of the fix for [an apply that lacked its routes](bug-apply-lacks-its-routes.md).

**Cause.** The show kept the receiver's part without the time at which it was accepted. The next controller dated it at the present, and so after the cue.

**Fix.** The part is stored with its time.

**Test.** `ShowEdits.AnApplyThatComesBackWithTheShowUndoesNoCueThatSwitchedAfterIt`.

**Cost.** None.
