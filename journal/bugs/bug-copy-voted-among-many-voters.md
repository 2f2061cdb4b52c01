# With over 16 voters, a copy of one voted too (partly open)

**Seen.** Of 17 voters, 8 were cut off with a box that had been given the name of one of the other 9. Both halves said locked.

**Found by.** The limits in the design, which described it and had no test.

**Cause.** An Announce has room for the holders of only 16 seats. Beyond that, any box with a voter's name voted.

**Fix.** There a box does not vote while it is cabled to another of our switches than that of its place. Two boxes on one pair of switches are not parted by a cut trunk.

**Cost.** In such a show, a box that is moved to another switch has no vote until the show says so.

**Test.** `ACopyOfAVoter.CastsNoVoteOnAnotherSwitchWhereThereAreTooManyVotersToKeepTheirHolders`.

**Open** (`test_a_copy_of_one_of_many_voters_casts_no_vote_behind_transparent_switches`). Behind transparent switches, or other makers', a box cannot see where it is. The default voters are never so many.

**Tried, and undone.** A box noted on its disk that it had run in its seat, and without that note cast no vote in a part that had lost its quorum. That stopped a copy that starts during a split, but not one that had joined earlier.
And an independent test showed that racks which are first powered while the quorum is away then never vote, so a healthy load-in never locked (`OneOfManyVoters.*`).
