# A wall of many displays lost pictures at a recall

**Seen.** 48 displays went dark for most of a second at two quick recalls, and 64 at one. The gaps were reported.

**Found by.** An independent test of the library.

**Cause.** A display took another ring for each new stream, and there were 96, since each reserves 4 GiB of addresses.

**Fix.** A display keeps its ring while the format and the depth stay, as its streams follow each other by their stamps. For changes of those there are six more rings a display, of 128 MiB and up to 928, which hold 1080p50 for 0.2 s.

**Cost.** Up to 116 GiB more of addresses. A ring that is never lent now takes no memory at all.

**Test.** `DisplayRings.OfAWallAreNotUsedUpByRecallsInQuickSuccession`.
