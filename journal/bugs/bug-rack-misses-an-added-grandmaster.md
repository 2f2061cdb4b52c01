# A rack does not lock to a grandmaster that was added while it was off

**Seen.** Behind transparent switches, a rack missed the apply that added a grandmaster, and came on while that one led and the controller was off. At 2.3 km it stayed `unlocked`, and at 570 m in `holdover`.

**Found by.** An independent test of locks.

**Cause.** [No length counts](bug-unlisted-clock-was-believed.md) on the way to a clock that the rack's settings do not list. Its neighbours are locked, but they do not relay, as the master does not fail for them.

**Fix.** The rule stays, since without it a lock was 344 µs out. But the grandmaster's show places the rack. So the rack asks in its Delay_Req, and the Delay_Resp gives the declared round trip and the calibration.

**Cost.** 18 and 44 bytes in that rack's exchanges, until a controller has told it. Earlier builds skip the question.

**Test.** `ARack.LocksToAGrandmasterThatWasAddedWhileItWasOff` and `ARack.HoldsTheWayToThatGrandmasterToItsDeclaredLength`.
