# An armed edit with `if_version` overwrote a later patch

**Seen.** The edit was acknowledged, and the patch that had been made while it waited was gone.

**Found by.** An independent test of the clients and connectors.

**Cause.** The condition is tested only when the edit is armed.

**Fix.** None: it is open. We tried having a rack disarm such an edit, as `superseded`, at any change of its routes ([the patch](../../experiments/conditional-cues/code.patch)).
That [played the wrong sound](bug-superseded-cue-played-all-the-same.md) and was undone. This bug is milder: the edit switches as one with no condition would, and the lists are true.

A fix needs two more things. The switcher's forecast must drop the same cues as the table, and none that it has already patched. And the racks of one request must decide together, though a cue fires with no controller.

**Test.** `tests/bugs/armed-edit-ignores-its-if-version`, which is expected to fail.

**Later.** [Mended](../replace-only-what-was-seen.md), and its case became an ordinary test.
