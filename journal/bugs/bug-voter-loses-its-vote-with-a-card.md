# A native voter lost its vote with one network card

**Seen** By reading. A native box was known by its name and both MAC addresses. One that restarted with an interface missing, with a new card or under its new name was another box.
A show's only grandmaster has nobody to ask for its seat, so it would have had no quorum until a `declare-off`.

**Cause** Any change made a new identity.

**Fix** The box keeps its number in `FILE.box`, and takes it from there while it has one of the two cards which that names. A copy of the disk in another box has neither.

**Test** `ABoxSerial.*`. It was not tried on real interfaces.

**Cost** One small file. A box with two new addresses, such as a container that is made again, is still a new box. Give such voters fixed addresses.
