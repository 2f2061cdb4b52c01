# A foreign stream lost 100 ms though a network delivered it

**Seen.** It did if only its sequence number jumped, or if blue first appeared as red died. The gap was reported.

**Found by.** An independent test of the clients and connectors.

**Cause.** The first wait keeps out a replay from one timestamp wrap ago, and the second keeps out another sender.

**Fix.** Even packets return to their grid only after as many wraps as bring back their sequence numbers, so one on the grid is no replay. A new leg is taken if it goes on with the SSRC and the sequence of a leg that has just missed two packets.

**Cost.** The new leg still loses one packet, or 2 ms. Pictures and uneven packets still wait after a jump. A second sender with the same SSRC and sequence, which begins just as the only leg stalls, plays until that leg is back.

**Test.** `Foreign.AJumpOfTheSequenceNumberAloneLosesNothing`, `SourceFilter.AForeignLegThatBeginsAsTheOtherDiesIsTakenIfItGoesOnWithItsSequence`.
