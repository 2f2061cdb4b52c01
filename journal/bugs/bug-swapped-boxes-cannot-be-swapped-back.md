# Two boxes that a file had swapped could not be swapped back

**Seen.** A file swapped the `box` lines of two nodes. The first file was applied again, and was acknowledged as no change. Each box went on playing the other's mix.

**Found by.** A reviewer of the fix for [an old file that gave a place to a dead box](bug-old-file-gives-a-place-to-a-dead-box.md).

**Cause.** A line that named any former box of its node was ignored, as if that box had gone.

**Fix.** The line is obeyed if that box fills another node now, and the same file really gives that node another box.

**Test.** `Revision.SwapsTwoBoxesBack`, and the one after it.

**Cost.** An export from before two boxes changed places by `box replace` swaps them back too.
