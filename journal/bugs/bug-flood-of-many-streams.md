# A sender that flooded many streams filled their receiver's link

**Seen.** Eight streams, each within the switch's limit of 16,000 packets a second, held up another sender's packets for 4 ms. Video had no limit.

**Found by.** An independent test.

**Cause.** The switch did not know any stream's rate.

**Fix.** It is told each stream's rate. What goes beyond that loses its mark, and so waits behind all media on every link. See [one price for a packet](../packet-price.md).

**Test.** `Switches.ASenderThatRepeatsEightStreamsWithoutEndCostsTheirReceiverNoOtherPacket`.

**Cost.** A multiplication for each packet from a host, and for video a look-up too.
