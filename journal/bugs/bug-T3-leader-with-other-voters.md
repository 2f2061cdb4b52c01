# A leader with another list of voters was believed

**Seen** In a split, a grandmaster restarted from an earlier file in which it was the only voter. Devices that knew of three took its word: two locked halves, 33 µs apart.

**Cause** The list was checked for votes, but not for locks.

**Fix** A device or a grandmaster takes no quorum from a leader whose list differs from its own. It still follows that leader and plays. Switches pass the leader's word on as it is.

**Test** `ALeader.WithAnotherListOfVotersGivesNoLock`.

**Cost** A box that starts from a file with other voters is unlocked until a controller gives it the show.

An island that has only the other file has [a page of its own](bug-island-with-only-a-file.md).

**Checked.** An independent reader ran the test's night on the old code, where both halves lock. It held in the split, but broke when the split healed: the leader that was a quorum by itself won if its clock was ahead, and the plant began to slew by 60 s. Between two backed leaders with different lists, the larger quorum now wins. Test: `ALeader.ThatIsAQuorumByItselfUnderAnotherFileDoesNotMoveThePlantToItsTime`.

**As the split healed,** such a leader was given the show's voters, stood down, and led again with the quorum that it had given itself. Its side said locked for 70 ms, 8 µs from the rest. A new leader now keeps no quorum from a term
with another list. Test: `ALeader.ThatIsGivenTheShowsVotersAsASplitHealsKeepsNoQuorumFromItsFile`.
