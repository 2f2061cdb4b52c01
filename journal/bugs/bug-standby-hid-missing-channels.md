# The second lane's packets did not say which channels had no input

**Seen.** Only read. While the second lane sent, a receiver could take a source that lacked an input for a whole one.

**Found by.** A review.

**Cause.** Only the first lane's copy of the sender was told.

**Fix.** The second lane asks its own converters in each turn in which it sends.

**Cost.** One more argument for each packet.

**Test.** `TheStandby.SaysWhichChannelsHaveNoInputAsTheFirstLaneDoes`.
