# A voter that relayed lost its vote (partly open)

**Seen.** Behind transparent switches, the witness's trunk grew by 15 µs each way, and then the grandmaster died. Every clock stayed `unlocked`, with two voters of three up.

**Found by.** An independent test of locks.

**Cause.** The witness measured the backup poorly, and so began to relay. Its Announces carry no ballot, and each erased that of its last Delay_Req before the leader had counted it. The sim showed this with a window of 1 µs, and not with its usual one.

**Fix.** A follower's Announce leaves its ballot for that reign as it is. A vote still counts only for the pulse that it answered.

**Cost.** None known.

**Test.** `AWitness.ThatRelaysBeyondALongerTrunkStillGivesTheBackupItsQuorum`.

**Open** (`accepted-trunk-is-doubted-at-failover`). The clocks beyond that trunk still have no lock, since `accept-cable` covers only the way to the master of the moment. The way to another clock includes that clock's cable, of which the crew has said nothing. No fix was tried.
