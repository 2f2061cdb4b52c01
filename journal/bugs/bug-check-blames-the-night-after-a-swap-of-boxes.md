# The checker blames the night after two boxes changed places

**Seen.** The next night started on the same disks. Each box rightly played its new place's routes, and the report broke `play` and `gaps`.

**Found by.** A reviewer of the fix for [swapped boxes](bug-check-owes-swapped-boxes-nothing.md).

**Cause.** The checker reads which box is on which cables from the first show, and the kept show takes the place of that.

**At first left open.** The case was `check-blames-the-night-after-a-swap-of-boxes`. Keeping the boxes' names from version 0 was tried, and did nothing: a night with no apply does not write that version, and the manifest has no `box`.
The rehearsal would have to write it, and to read a moved box's kept table under its new place.

**Mended** by [the sequential model](../checker-model.md). The test is in `test_check_places.py`.
