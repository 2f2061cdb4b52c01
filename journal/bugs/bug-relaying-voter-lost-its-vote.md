# A voter that relayed lost its vote

**Seen.** Behind transparent switches, the witness's trunk grew by 15 µs each way, and then the grandmaster died. Every clock stayed `unlocked`, with two voters of three up.

**Found by.** An independent test of locks.

**Cause.** The witness measured the backup poorly, and so began to relay. Its Announces carry no ballot, and each erased that of its last Delay_Req before the leader had counted it. The sim showed this with a window of 1 µs, and not with its usual one.

**Fix.** A follower's Announce leaves its ballot for that reign as it is. A vote still counts only for the pulse that it answered.

**Cost.** None known.

**Test.** `AWitness.ThatRelaysBeyondALongerTrunkStillGivesTheBackupItsQuorum`.

## The accepted trunk

The clocks beyond that trunk still had no lock, since `accept-cable` covers only the way to the master of the moment.

To accept the same growth on the way to any clock would be wrong: the growth may be in the leader's own cable. So a follower that [measures the backup](bug-takeover-on-a-segment-cost-the-lock.md) asks how long the backup's own way to the leader is.
In a tree, the difference between the two ways lies between the two clocks. If the crew accepted the longer way, and that difference is the whole growth of the new one, that is accepted too.

The crew must still accept again if both clocks lie behind different lengthened cables, or if that backup was not measured beside the leader. The `round-trip` alarm says so.

At first the follower asked after the takeover, with round trips up to 10 s old. An independent test made a false lock of that, 1.9 µs out, from an overstated trunk and a later delay one way. Now all three ways must be measured together, and neither way to the leader may have grown.

**Test.** `AnAcceptedTrunk.*`.
