# The checker called a right route unasked for, when an armed patch waited through two applies (K7, W11)

**Seen.** A patch was armed. Two shows were applied while it waited, and the second added a stream or outputs that were then routed. `play` and `ack` broke, though the sound was right.

**Cause.** When the patch fired, the checker fitted the receiver's whole table to each of those applies again. The first then removed what the second had added.

**Fix.** Only the armed patch's own routes are fitted to them. This was mended [earlier](../controller-stores.md#wrong-guesses).

**Test.** `ShowEdits.AnArmedPatchLeavesAloneTheRouteThatAnApplyAddsWhileItWaits`. **Cost.** None.

**Checked.** An independent reader found that cause gone from `Intent::enact`, and reran both cases.
