# Two boxes filled one renamed node, with no alarm

**Seen.** `amp` was renamed to `pa`, and a second box was started as `pa`. Both played, and patches stayed `pending`.

**Cause.** Duplicates were looked for by the name on the box, and a node answers to all its names.

**Fix.** They are looked for by node as well, once the controller is sure of its show.

**Test.** `plant.TwoBoxes.ABoxWithTheNewNameOfARenamedNodeIsASecondBox`.

**Cost.** None.

**Checked.** An independent reader ran the case again, but did not vary it; it held.
