# A swap to a sender that had just died dropped the old route

**Seen.** The output was silent until that sender was back.

**Cause.** A packet up to 150 ms before the request counted as the stream having come.

**Fix.** Only a packet after the change counts.

**Test.** `ASwap.ToAStreamWhoseSenderHasJustDiedKeepsTheOldRoute`.

**Cost.** A swap to a stream that the receiver already plays waits for its next packet.

**Checked.** An independent reader swapped 0, 1, 3 and 149 ms after the sender froze, at latencies of 4 and 200 ms; it held.
