# A swap destroyed pictures that a program had yet to show

**Seen.** Swaps between cameras of two sizes lost whole pictures, with no gap reported. So did a longer delay.

**Found by.** An independent test of takes and the library.

**Cause.** A display had one ring, and a packet's place in it came from its own format and wait. New pictures were written over waiting ones.

**Fix.** `DisplayRings` lends a ring to each stream of a display and each number of pictures that wait, until a second after its last picture. If none is free the packet is refused, which is a reported gap.

**Cost.** Up to 14 more rings of addresses. A ring that has been used keeps its memory.

**Test.** `DisplayRings.KeepEveryWaitingPictureThroughSwapsOfFormatAndChangesOfDelay`.
