# After a lost store, a patch can overload a trunk that an unheard receiver is using

**Seen.** A receiver fills a trunk, and cannot be heard by a controller that has lost its store. A patch onto that trunk is granted if the load is of foreign streams, or if it is an emergency.

**Found by.** Reading, with the fix that makes patches wait for such a receiver.

**Cause.** Such a receiver was taken to play only the show's own streams. And an emergency waits for nobody.

**Fix.** Each of its outputs may now also take foreign streams like the largest that the show or any other receiver has (`Admission::most_on`).

**Test.** `TrunkWithGuests.AnUnheardRackMayTakeForeignStreamsLikeThoseThatOthersHave`.

**Cost.** In a show with foreign streams, more patches are `unavailable` on the links of a receiver that has not been heard since the loss.

**Open.** The case `lost-store-overloads-a-trunk` shows two nights.

- Only the unheard receiver has foreign streams. Nothing in reach knows of them. Assuming the largest stream that could be patched would stop every patch on its links, in shows that have
  no guests too. The controller sees the same on a night with that load and on one without, so it must risk the trunk on the first or refuse on the second.
  Only more copies could tell them apart, so this night has no proof that it cannot be mended. Two fixes were built. Each mends the night, and neither was kept.
  1. *Assume any foreign stream.* A show with no guests then cannot patch across a roomy link while one receiver is off (`Trunk.ARoomyLinkDoesNotWaitAfterALostStore` fails).
  2. *Keep a mark of the rate.* A patch of a foreign stream left a mark at the keepers, named for its rate rounded up to a power of two, and was acknowledged once half of them had saved it. A later store took the largest
     such mark as the largest foreign stream, and assumed any rate until it had heard most keepers. The routing tests passed, but three nights that work now did not:
     - With three of four keepers off, a foreign patch stays `pending`, though its receiver plays it and no store was lost.
     - In a show with no guests and links of 1 Gb/s, with two of four keepers off after a lost store, a patch across the trunk is `unavailable`.
     - A mark outlives its route. After the guests' routes have been removed, a lost store makes a patch `unavailable` though it fits.

     The first two follow from any scheme of copies: unless the devices that the patch waits for overlap those that a later store waits for, that store can miss every copy.
- An emergency. The controller sees the same whether the trunk is full or the receiver is off, and on the second night the message must be played
  (`Trunk.AnEmergencyDoesNotWaitForAnUnheardRack`). So no fix is possible. An ordinary patch is told of the doubt, and the crew can choose.
