# An apply that added voters was acknowledged, and added none

**Seen** An apply added a backup grandmaster and a witness with `voter = true`. Nothing locked once the first grandmaster died.

**Cause** No list of voters could change safely, and refusing the apply would have refused the backup too.

**Fix** They get seats after the first voters', and the list's digest stays as it was, so nobody stands down. An added voter writes itself into the table of seats once it follows a leader with a quorum. Until that is known to every
grandmaster or to half the voters, it counts only against a leader that lacks its vote. So a leader has a majority of every list that another might be counting by. An apply that asks for more voters than there is room for is refused.

**Test** `AddedVoters.CostNoLockAndLetTheBackupLockOnOneSideOfASplit`, `AddedVoters.MakeNoSecondQuorumWheneverThePlantSplits`, `Voters.ThatAnEditAsksForWithANewGrandmasterAreAddedOrTheEditIsRefused`.

**Cost** The stored show has a new field. An older build would count such voters among the first, so upgrade before such an apply.

**Checked.** An independent reader broke it. In a split, the first grandmaster's half restarted on empty or older disks. Its controller told it of the added voters, but it went by the clocks' table alone, and both halves locked.
A clock that hears of added voters as it starts now counts them (`AddedVoters.CountAgainstAHalfThatHasLostItsDisksAndHasAController`). So a grandmaster that restarts while most voters are off, added ones included, needs a `declare-off`.
A third reader found that a controller which came over 3 s late did not end the false lock. Added voters now count at once if a clock hears of them before it has been in touch with
a controller for 3 s (`AddedVoters.CountAgainstAHalfOnOlderDisksHoweverLateItsControllerComes`). With older disks in every clock of that half, [both still lock](bug-island-with-only-a-file.md) until a controller comes.

**Checked.** A fourth reader tried that last fix in about 40 scripted nights. The false lock ended within 1 s of the controller's return, also when it came 12 s late, had an older or empty store, or restarted again.
An apply that adds voters, some of them off, cost no lock once the clocks had been in touch with a controller for 3 s. Sooner than that it now costs up to 0.7 s of `holdover`. If most voters are then off,
it costs the lock until they return or the crew says `declare-off`. Before the fix, only an apply in a clock's first 3 s did that.
