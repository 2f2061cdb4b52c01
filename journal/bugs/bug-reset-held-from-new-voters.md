# A reset silenced its new voters, and a restart gave them a second lock

**Seen.** The only old voter died just after a reset was taken. The sender went on to its new streams, and the racks that were to vote stayed on the old show, silent. And a controller that restarted within a split gave the new voters their votes, so both halves said locked.

**Found by.** An independent test, and a review. [The first fix](bug-split-just-after-a-reset.md) had made the first and missed the second.

**Cause.** All of a new voter's settings were held back, where only its vote had to be. And only the leader's memory knew the old voters.

**Fix.** The reset's receipt lists the old voters, and stays open until half of them have saved it. The new voters get their settings at once, with `withholds_vote`, and are then told to vote. A voter that votes proves to a later leader that the wait is over. The rule for voters that stay on is gone.
A second version of the show could have given the votes, with no new message. But it needs most keepers, so a reset that named those as off would never have locked.

**Test.** `AReset.IsPlayedByNewVotersThatWaitForAnOldOne` and `AReset.GivesNoSecondLockInThatSplit*`.

**Cost.** Five fields, and one more save at each new voter. Racks play in holdover until the old voters are heard or named as off. A box of 0.2.0 votes at once, which ends the wait for all.
