# A box handed an old `declare-off` to a part that had restarted

**Seen** A box was unplugged for a second. In that second the missing voters came back, the trunk was cut, and the rest of its half restarted on empty disks. Both halves said locked, 42 µs apart.

**Cause** A clock took any copy that was under 2 s old, though it might have known better before it lost its power.

**Fix** A clock takes only a copy that has had a quorum since its own power-up. A grandmaster or a voter that has it on its disk is excepted, so a quick restart still keeps the lock. Votes from a clock that has
not taken a declaration do not count under it. Without that, the box led for a moment, and renewed its own copy with the grandmaster's vote.

**Test** `ADeclaration.IsNotHandedToAPartThatHasRestartedSinceItsLastQuorum`.

**Cost** The crew must give the order again if the only grandmaster restarts on an empty disk, or together with its switches. The checker no longer demands a lock there: to every node that night is the one above.

## A voter that restarted just after it had answered

**Seen** With that fix, `--armed --meet blackout` 555600150 did not lock. A voter answered a declaration, and lost power 80 ms later. It now counted, but refused the declaration, so no quorum came.

**Cause** The disk was brought up to date only every 100 ms.

**Fix** A new declaration is saved in the turn in which it is heard (`LinkStore::save_declaration`).

**Test** `ADeclaration.OutlivesTheRestartOfAVoterThatHasOnlyJustAnsweredIt`.

**Cost** None. If the power goes before that write has ended, or while an earlier write holds it up, the order must still be given again.
