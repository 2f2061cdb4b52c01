# With over 16 voters, a copy of one voted too (partly open)

**Seen.** Of 17 voters, 8 were cut off with a box that had been given the name of one of the other 9. Both halves said locked.

**Found by.** The limits in the design, which described it and had no test.

**Cause.** An Announce has room for the holders of only 16 seats. Beyond that, any box with a voter's name voted.

**Fix.** There a box does not vote while it is cabled to another of our switches than that of its place. Two boxes on one pair of switches are not parted by a cut trunk.

**Cost.** In such a show, a box that is moved to another switch has no vote until the show says so.

**Test.** `ACopyOfAVoter.CastsNoVoteOnAnotherSwitchWhereThereAreTooManyVotersToKeepTheirHolders`.

## Behind transparent switches

There a box cannot see where it is. So it notes on its disk that it has run in its seat, under a leader with a quorum or one whose time has never had one. A box without that note casts no vote in a part that has lost its quorum.

A margin of one vote would also have stopped one copy, but it costs both halves of a near-even split their lock.

**Cost.** If most voters of such a show lose their disks in mid-show, it needs `declare-off` to lock again.

**Test.** `OneOfManyVoters.*`, and `test_a_copy_of_one_of_many_voters_casts_no_vote_behind_transparent_switches`.

**Open** (`test_nor_does_one_that_stood_in_for_the_first_before_the_split`). A copy that joined while the first box was off still votes when that one returns beyond a cut. Only a table of every holder would tell either of the other. The default voters are never so many.
