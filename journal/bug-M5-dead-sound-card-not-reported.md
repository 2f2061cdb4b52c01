# A dead sound card was counted as played

**Seen.** With the JACK server killed, every packet counted as played, and the verdict was protected.

**Cause.** A packet counted as played once it was in the card's ring.

**Fix.** The bridge tells which samples the card jumped over or is overdue for. The receiver turns the packets that were
to fire then into `overrun` gaps. With a delay so long that the merge has forgotten a packet, one that was already a gap
is counted again.

**Test.** `ACardThatStalls.TellsEachSampleThatItMissedOnce` and
`Merge.WhatASoundCardDidNotFireIsAGapThoughItWasHandedOver`.

**Cost.** None. `--listen` and the evidence still show what was handed to the card.
