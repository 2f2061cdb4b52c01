# A box that was away shared no key with the grandmaster

**Seen** It came back while no controller ran, and never played. The grandmaster had lost its disk or been given a new key file, or the box's own file was later than the oldest generation.

**Found by.** A reviewer of the fix for a box that misses many changes of keys. That fix made the third case.

**Cause** Every box was taken to have the oldest accepted generation, but a controller gave out only the one in use.

**Fix** The order to drop older generations carries the oldest accepted one. A full box that has only later ones is given it in place of its own oldest, which must sign that update, so a recording is of no use afterwards.
The leader does that only if most boxes hold that generation, since after a restart it does not know which were retired.

**Test** `KeyChange.ABoxWithALaterKeyFileCanBeAwayTooAndLocksWithNoController`, `ABoxThatLosesItsDiskIsGivenTheKeysThatAnAbsentOneHas` and `ARestartedControllerBringsNoRetiredKeysBack`.

**Cost** A box takes an older generation from the controller, where it took only newer ones. No format changes.

**Open** A box with a new key file or a lost disk must hear a controller for a few seconds first. [A later fix](bug-recording-revives-a-retired-key.md) lets a controller that has lost its store give out the right generation, and lets a box take it whatever it has saved.
The rest has no fix. `key box` reads only the show's file, which is the same byte for byte whether a box is still away with generation 1, or 1 has been retired because it was stolen.
A key file that has 1 [revives the stolen key](bug-new-key-file-revived-a-retired-key.md) in the second case, and that is worse than a box that waits for a controller in the first. `new-key-file-shares-no-key` shows it.
