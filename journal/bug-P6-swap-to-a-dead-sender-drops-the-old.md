# A swap to a sender that had just died dropped the old route

**Seen.** The output was silent until that sender was back.

**Cause.** A packet up to 150 ms before the request counted as the stream having come.

**Fix.** Only a packet after the change counts.

**Test.** `ASwap.ToAStreamWhoseSenderHasJustDiedKeepsTheOldRoute`.

**Cost.** A swap to a stream that the receiver already plays waits for its next packet.
