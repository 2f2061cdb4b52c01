# An applied export left the wrong microphone on the PA

**Seen.** An apply crossed two streams' card inputs. An earlier export was then acknowledged as no change, and they stayed crossed.

**Found by.** An independent test.

**Cause.** An export left out inputs that were in order, and an apply keeps the inputs of a stream that names none.

**Fix.** An export, a set-aside file and an extracted show always state them. [The design](../absent-values.md).

**Test.** `TwinPlants.SoundAlikeAfterAnExportIsApplied`.

**Cost.** One more line for each stream of an export.
