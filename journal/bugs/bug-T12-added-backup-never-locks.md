# A backup that an apply had added could never give a lock

**Seen.** A show began with one grandmaster, and an apply added a backup. The first died, the backup led, and a true
`declare-off` gave no lock.

**Cause.** An added grandmaster has no vote, so the declaration left no voters, and a quorum was more than half of none.

**Fix.** While no voter has answered a declaration, the leader that was given the order stands for the quorum. A grandmaster that only
heard of the order does not, so a later split cannot give two locked halves.

**Test.** `AnAddedBackup.GivesALockOnceTheOnlyVoterIsDeclaredOffAndKeepsItWhenThatReturns` and
`ThatOnlyHeardOfTheOrderGivesNoLockOnItsSideOfASplit`.

**Cost.** None. Unless the apply [asks for its vote](bug-added-voters-ignored.md), an added grandmaster does not vote, so the lock waits for the crew's order.
