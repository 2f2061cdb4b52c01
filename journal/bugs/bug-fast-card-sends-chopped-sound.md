# A card that ran too fast, or freewheeled, was sent as chopped sound under PROTECTED

**Seen.** A card that was opened at 44.1 kHz and clocked at 48 lost 8% of each period, with no gap or alarm. JACK in freewheel sent scraps, and the backup source did not take over.

**Found by.** An independent test.

**Cause.** The card jumped back in each period, and the overlap was dropped without a trace.

**Fix.** Such a card is silenced, and the `card` alarm names its rate. The packet in which an input drops sound is not sent, so that is a gap. See [the design](../counting-a-cards-frames.md), which has the cost.

**Test.** `SeededCards.ThatAreFurtherOffAreSilentAndNameTheirRateUntilItIsRight`, and `test_a_server_that_freewheels_is_silenced_and_named`.
