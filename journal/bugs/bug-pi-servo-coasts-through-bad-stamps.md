# The PI servo locked a microsecond out when bad stamps ended

**Seen.** With `servo = "pi"`, after 9 s of bad stamps in a transparent switch, devices said `locked` up to 2.7 µs apart, on about one seed in three.

**Cause.** The servo refused every noisy measurement and coasted, while its variances stayed as they were.

**Fix.** It refuses for at most a second.

**Test.** `ThePiServo.GivesNoFalseLockWhenALongSpellOfBadStampsEnds`.

**Cost.** With that servo, the lock returns some seconds later after a long spell of noise.
