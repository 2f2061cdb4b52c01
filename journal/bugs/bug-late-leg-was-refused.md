# A leg that came late was refused under loss in turns

**Seen.** On native nodes blue was mended while the legs lost alternate packets. Blue's copies were all refused, and half of the audio was lost from then on.

**Found by.** A tester of the clients.

**Cause.** Only a packet that came on both legs tied a sender's blue address to its red one. Taking any late leg would mix two boxes that claim one node.

**Fix.** A sender whose addresses are not fixed sends on both legs from a UDP port that is a digest of the two. A new source whose port fits it and the other leg's is taken at once, and compared as before.

**Cost.** Streams come from a port of 61000 or more, and not from 5004, unless that port is taken. One rival in 4,536 has a port that fits, and can fill gaps until a packet comes on both legs.
Without keys a guest can work out the port. Earlier builds and foreign senders still wait for a common packet.

**Test.** `SourceFilter.ALateLegIsTakenAtOnceOnlyIfItsPortNamesBothOfTheSendersAddresses`.
