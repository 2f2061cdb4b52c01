# A foreign stream with long packets was never acknowledged

**Seen.** With GStreamer's packets of 9.6 ms, and blue 1 ms behind red, a route stayed `pending` though both legs were whole.

**Found by.** A tester of the clients and connectors, on real processes.

**Cause.** The same packet on both legs was guessed from arrivals within 100 µs. Otherwise a leg's packets had to be within 4 ms of each other.

**Fix.** For a foreign stream the last packet of each leg is compared by its RTP header.

**Test.** `Foreign.TheSamePacketOnBothLegsIsKnownHoweverLongItsPacketsAre` and `Overlap.IsSeenBetweenLongPacketsOnSkewedLegsOnlyByTheSamePacket`. They use the new call, so only the tester's script was seen to fail without the fix.

**Cost.** None.
