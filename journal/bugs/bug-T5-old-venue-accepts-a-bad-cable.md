# A box with last week's file accepted a bad cable for the crew

**Seen.** A box started with an old `venue`. When that was corrected, its switches forgot a delay of 50 µs one way, and it said
`locked` 25 µs out.

**Cause.** Any change of venue at one end counted as an acceptance, which overruled the other end's memory.

**Fix.** The venue travels with the round trip, and an end takes a memory only of its own venue. So the box changes nothing at its
switches, and learns from them once it is corrected. It also keeps its own disk's memory of the other venue until then.
Meanwhile it doubts any round trip that is longer than its switches remember, whatever lengths its file states.

**Test.** `ABoxWithAnotherVenuesFile.LeavesItsSwitchesMemoryOfABadCableAlone` and `DoubtsARoundTripThatItsSwitchesHaveSeenShorter`.

**Cost.** In the reading TLV, the 32-bit count of acceptances is now 16 bits of venue and a 16-bit count. Clocks of different
versions misread each other's counts, so update all together. A cable that is longer at a new venue gives no lock until both its ends
have heard of the move, or both are told to accept it.

**Checked.** An independent reader tried about 1,500 random nights of delays, restarts with old and empty disks and files, new venues, heat and bad stamps, and an old file with longer cables; it held.
