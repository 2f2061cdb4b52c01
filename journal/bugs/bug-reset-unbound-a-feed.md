# A reset let a stranger onto a feed

**Seen.** After `show reset` with the same file, a feed whose sender was off played another that sent to its group.

**Found by.** An independent test.

**Cause.** The learnt senders are filed under each stream's birth, and a reset gives every stream a new one.

**Fix.** A reset hands each sender on to the feed that the same device takes from the same groups.

**Test.** `FeedSendersOfAPlant.AResetKeepsTheSenderOfEachFeedThatComesFromTheSamePlace`.

**Cost.** A sender that has a new address after a reset needs `corvane stream bind`, as after an apply.
