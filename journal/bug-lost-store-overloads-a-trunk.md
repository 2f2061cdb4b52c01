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
  Only more copies could tell them apart: other devices could save a note of each foreign patch before it is acknowledged. That was not built, so this night has no proof that it cannot be mended.
  Such a patch would then wait for half the keepers of marks, and the note would need the stream's rate and the receiver, which a mark has no room for.
- An emergency. The controller sees the same whether the trunk is full or the receiver is off, and on the second night the message must be played
  (`Trunk.AnEmergencyDoesNotWaitForAnUnheardRack`). So no fix is possible. An ordinary patch is told of the doubt, and the crew can choose.
