# A delay of 50 ms on one leg cost the lock over the other, for good

**Seen.** With one leg sound and the other 50 ms slower one way from power-up, a device said `legs-disagree` all night. The fix of T18 brought this.

**Cause.** That leg now admits half its round trip, which is just its error. The oscillators' rates differ, so the error was a microsecond more: too
little to convict the leg, and enough to dispute the sound one.

**Fix.** A dispute allows for the widest difference of rates.

**Test.** `ARoundTripThatTheCableCannotHave.CostsNoLockOverTheOtherLegHoweverLongItIs`.

**Cost.** None.
