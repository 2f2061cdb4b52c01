# After a lost store, a patch overloaded a trunk

**Seen.** The store was lost while a rack that filled a trunk was off. A fourth stream for its neighbour was acknowledged. When the
rack came back, all four routes were silent.

**Found by.** The check of the promises.

**Cause.** Admission knew only the store's tables.

**Fix.** When a device shows the store to be old, each receiver that has not been heard is marked, in the store. Until it is heard,
a new stream on a link must leave room for the largest streams of the show that it could take there (`Admission::admit_beside`).

**Test.** The `Trunk` tests in `room_test.cpp`, and `TightTrunk.AfterALostStoreAnApplyWaitsForAReceiverThatMayFillIt`.

**Cost.** A new field in the store's record. After a lost store, a new stream on a link that an absent receiver could fill is
`unavailable` until that receiver is heard or removed. An emergency still goes through, at the crew's risk. Foreign streams have no bound, and are not counted.
