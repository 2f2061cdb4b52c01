# A foreign stream of uneven packets lost samples that one network had delivered

**Seen.** Each leg lost a quarter of the packets, never the same one, and the output had holes.

**Found by.** A tester of the clients and connectors, on real processes.

**Cause.** A packet of a new size waits for its successor to prove its format. It was dropped if that came only on the other leg, either earlier or after this leg's next packet.

**Fix.** Up to eight such packets wait, and each leg's last sixteen headers count as successors.

**Test.** `Foreign.UnevenPacketsAreAllPlayedThoughTheSkewedLegsLoseThemInTurns`.

**Cost.** About 13 KB for each foreign audio stream. Legs that are over sixteen packets apart can still lose such a packet.
