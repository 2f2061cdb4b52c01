# A leader whose clock had failed was never replaced

**Seen** The leader's stamps went bad by 1 ms while its messages still passed. Nothing locked again, and arrays slipped 64 µs apart beside a healthy backup.

**Cause** Votes prove only that messages pass. An ordered takeover could lapse too, as the good course that the backup led with was too old to count as backed.

**Fix** Both ends of a link measure it, so the leader knows when none of its links is good enough for a lock. After a second of that it says that it is failing. A backup takes over if it has a good link, or, behind transparent switches, had one to that leader. It leads with its last good course and the latest quorum. In a stock election the failed one does not take the lead back until it has a good link. We did not have voters withhold their votes: that costs the lock even where no backup could do better.

**Test** `ALeader.WhoseStampsOrCablesGoBadIsReplacedWithinTwoSeconds`, and `ALeader.IsNotReplacedForTheBackupsBadStampsNorForOneBadCableNorWhenEveryClockIsAsBad` for the reverse.

**Cost** None on a quiet night. Trouble on all the leader's cables that lasts over a second now causes a takeover. The claim TLV has one more field.
