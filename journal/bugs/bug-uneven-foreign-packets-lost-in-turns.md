# A foreign stream of uneven packets lost samples that one network had delivered

**Seen.** Each leg lost a quarter of the packets, never the same one, and the output had holes.

**Found by.** A tester of the clients and connectors, on real processes.

**Cause.** A packet of a new size waits for its successor to prove its format. It was dropped if that came only on the other leg, either earlier or after this leg's next packet.

**Fix.** Up to sixteen such packets wait, and each leg's last 32 headers count as successors.

**Test.** `Foreign.UnevenPacketsAreAllPlayedThoughTheSkewedLegsLoseThemInTurns`.

**Cost.** About 25 KB for each foreign audio stream. Legs that are over 32 packets apart can still lose such a packet.

**Checked.** A tester of this fix found the same for a packet that was overtaken on its own leg. That is mended: `Foreign.AnUnevenPacketThatWasOvertakenOnItsOwnLegIsPlayed`.
