# what-if did not foresee silence for a lossy feed's only leg

**Seen.** It said "gaps" of a cut that silenced the feed.

**Found by.** An independent test.

**Cause.** A device says only whether each leg of a feed is whole. If neither was, both were counted on.

**Fix.** A leg with no known sender is not counted on. If both have one and neither is whole, the loss of either is uncertain.

**Test.** `WhatIfOfALossyFeed.DoesNotCountOnALegThatMayBringNothing`.

**Cost.** A feed that is lossy on both networks gives `unknown`.
