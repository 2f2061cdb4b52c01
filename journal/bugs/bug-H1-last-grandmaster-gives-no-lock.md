# The last grandmaster of four gave no lock

**Seen** Three grandmasters of four died. Every device was well, and none locked again.

**Cause** Four grandmasters had one witness, so the survivor had 2 votes of 5.

**Fix** There is one witness fewer than there are grandmasters. All the grandmasters are then a quorum, and so is any one of them with the witnesses.

**Test** `FewVoters.LetTheLastOfFourGrandmastersLockAWholePlant`.

**Cost** With four grandmasters and every witness off, losing one grandmaster now costs the lock. A running show keeps its voters. Nodes that start from a file with four or more grandmasters must all have this build, or a controller.

**Checked.** An independent reader tried three to six grandmasters. It held wherever the show has enough devices to be the witnesses. With fewer (four grandmasters and two devices), the last grandmaster still has no quorum.
