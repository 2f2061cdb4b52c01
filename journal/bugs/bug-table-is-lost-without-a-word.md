# A table that was lost with the store was replaced without a word

**Seen.** The store and one rack's disk were both emptied. The rack played its file's routes, and no alarm said that its patch had gone.

**Found by.** Reading the limits.

**Cause.** The leader took the blank rack for a new one, though the other racks had shown that the store was old.

**Fix.** The `store` alarm names each receiver that has no table in either place, once the store has proved old.

**Cost.** A rack that had never been switched on is named too. Two copies that are both old, and not empty, [cannot be told](../receiver-limits.md) from a table that nobody edited.

**Test.** `Forks.ATableThatIsLostWithTheStoreIsNamedWheneverItsRackReturns`.
