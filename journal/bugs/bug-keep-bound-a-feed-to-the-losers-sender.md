# `show keep` bound a feed to the losing side's sender

**Seen.** The controller's side of a fork had bound a feed to another sender. The crew kept the other side, whose truck then fell silent, and that sender played.

**Found by.** A review, and then an independent test.

**Cause.** The next version took its feeds' senders from the controller's version, whichever side was kept.

**Fix.** It takes them from the side that is kept.

**Test.** `EndedFork.LeavesAFeedTheSenderOfTheSideThatIsKept`.

**Cost.** A sender that only the losing side had learnt is learnt again, from the feed's box.
