# A leader whose clock had failed was never replaced

**Seen** The leader's stamps went bad by 1 ms while its messages still passed. Nothing locked again, and arrays slipped 64 µs apart beside a healthy backup.

**Cause** Votes prove only that messages pass. An ordered takeover could lapse too, as the good course that the backup led with was too old to count as backed.

**Fix** Both ends of a link measure it, so the leader knows when none of its links is good enough for a lock. After a second of that it says that it is failing. A backup takes over if it has a good link, or, behind transparent switches, had one to that leader. It leads with its last good course and the latest quorum. In a stock election the failed one does not take the lead back until it has a good link. We did not have voters withhold their votes: that costs the lock even where no backup could do better.

**Test** `ALeader.WhoseStampsOrCablesGoBadIsReplacedWithinTwoSeconds`, and `ALeader.IsNotReplacedForTheBackupsBadStampsNorForOneBadCableNorWhenEveryClockIsAsBad` for the reverse.

**Cost** None on a quiet night. Trouble on all the leader's cables that lasts over a second now causes a takeover. The claim TLV has one more field.

**Checked.** An independent reader tried steady and bursty noise, on the leader and on every clock, in both elections and behind both kinds of switch. No lock was false, but the lead flapped:

- Under noise on every link it moved at each burst. A backup's link must now have been good for 2 s (`ALeader.IsNotReplacedUnderNoiseOnEveryLinkThatComesAndGoes`).
- In a stock election, a leader whose fault came and went took the lead back each time: 28 changes in a minute, and locked for 10% of it. It now waits for 5 s with a good link, and takes it back only once (`AStockElection.GivesTheLeadBackToAFailedLeaderOnlyOnceItHasStayedWell`).

**Bad from the start.** Behind transparent switches the backup has only its link to that leader, and cannot tell which end is at fault. So it now tries, once, after following for 2 s and setting its clock. It does not on software
stamps, which are always poor, nor if it has itself led while failing. If the stamps told it no usable rate, it leads with its own oscillator's. Clocks that were set by the bad stamps then slew, for 2 s a millisecond.
Tests: `ALeader.WhoseStampsAreBadFromPowerUpIsReplacedBehindTransparentSwitches`, `ALeader.IsReplacedAtMostOnceBehindTransparentSwitchesWhenEveryClockIsAsBadFromPowerUp`.
Under steady noise that is just at the limit of a lock, the lead still moves a few times in a minute.

**Checked.** An independent reader gave the leader, and then the backup, bad stamps from power-up behind transparent switches. The first was replaced, and the second took no lead.
