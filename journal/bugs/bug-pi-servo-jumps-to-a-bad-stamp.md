# The PI servo jumped to a bad stamp, and said locked

**Seen.** With `servo = "pi"` behind a transparent switch, the leader's stamps went bad by 2 µs. Devices said `locked` up to 2.8 µs apart, on over half of 200 seeds.
With 5 µs it was one seed in twenty, so a case of 40 seeds had begun to pass by luck.

**Cause.** When the link expected a shift, the servo took the next measurement in full, and kept its small variances.

**Fix.** The offset then has that measurement's variance, and a quarter of any jump that the shift does not explain counts as a deviation. Both fade as the loop averages.

**Test.** `ThePiServo.GivesNoFalseLockAsTheLeadersStampsGoBad`. None of 1,200 such nights broke `time`. In them 23 bounds still fell short, where 200 nights had had 4,529.

**Cost.** None seen: 150 `--pi` nights were locked for 80.7% of the time, before and after.
