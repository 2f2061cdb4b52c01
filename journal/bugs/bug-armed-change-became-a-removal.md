# An armed change whose stream was removed silenced what played

**Seen.** The crew armed a patch of a new stream, and restored a backup without that stream. `armed list` still showed the patch. At its time it took the restored mix off the outputs for good.

**Found by.** An independent test.

**Cause.** An edit whose stream had been cut was meant to silence its outputs, and the checker had the same rule.

**Fix.** Those outputs keep what they have, and get no rise of level that the same change had. A change with nothing left ends as `superseded` at once. Any other does so at its time. The previews of an apply and of a restore name it.

**Test.** `ARemovedStream.*`.

**Cost.** An armed recall no longer clears the outputs whose stream has gone, though a new recall of that scene does.
