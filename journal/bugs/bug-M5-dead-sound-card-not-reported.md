# A dead sound card was counted as played

**Seen.** With the JACK server killed, every packet counted as played, and the verdict was protected.

**Cause.** A packet counted as played once it was in the card's ring.

**Fix.** The bridge tells which samples the card jumped over or is overdue for. The receiver turns the packets that were
to fire then into `overrun` gaps.

**Test.** `ACardThatStalls.TellsEachSampleThatItMissedOnce` and
`Merge.WhatASoundCardDidNotFireIsAGapThoughItWasHandedOver`.

**Cost.** The merge's ring lasts for the route's delay too. `--listen` and the evidence still show what was handed to the card.

**Checked.** An independent reader saw both tests fail with the fix taken out. At a delay of 6 s a gap was counted twice,
which is mended: `Merge.AGapIsNotCountedAgainWhenASoundCardMissesItAfterTheLongestDelay`.
