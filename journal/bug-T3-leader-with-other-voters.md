# A leader with another list of voters was believed

**Seen** In a split, a grandmaster restarted from an earlier file in which it was the only voter. Devices that knew of three took its word: two locked halves, 33 µs apart.

**Cause** The list was checked for votes, but not for locks.

**Fix** A device or a grandmaster takes no quorum from a leader whose list differs from its own. It still follows that leader and plays. Switches pass the leader's word on as it is.

**Test** `ALeader.WithAnotherListOfVotersGivesNoLock`.

**Cost** A box that starts from a file with other voters is unlocked until a controller gives it the show.

An island that has only the other file has [a page of its own](bug-island-with-only-a-file.md).

**Checked.** An independent reader ran the test's night on the old code, where both halves lock. It held in the split, but broke when the split healed: the leader that was a quorum by itself won if its clock was ahead, and the plant began to slew by 60 s. Between two backed leaders with different lists, the larger quorum now wins. Test: `ALeader.ThatIsAQuorumByItselfUnderAnotherFileDoesNotMoveThePlantToItsTime`.
