# A change of red's address dropped packets on blue

**Seen.** A sender's red address came and went, as under DHCP. About one time in fifteen, every stream lost a millisecond or two on both networks.

**Found by.** An independent test of installed nodes' media.

**Cause.** Both legs send from a port that is a digest of both addresses. The legs got the new port's socket before the engine got the new port, and `MediaLeg::send` dropped a packet whose port had no socket.

**Fix.** Such a packet goes from the pairing port that the leg has. A receiver looks at the port only to pair a leg that it has not yet chosen. To tell the engine first would only turn the race round.

**Cost.** None.

**Test.** `MediaLeg.SendsWhileItAndTheEngineDifferOnThePairingPort`. On installed nodes, 90 pulls of red then lost no sample.
