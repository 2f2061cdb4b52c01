# Under the PI servo, wild stamps from power-up gave a false lock

**Seen.** With 6% of all stamps out by up to 39 µs, 4 seeds of 200 had devices `locked` 3 to 42 µs apart.

**Found by.** A reviewer of the earlier fix for the PI servo.

**Cause.** The loop has no model of its own error. Its variances came from a running mean of its errors, which starts small, whatever its first two
measurements were worth. Each earlier fix had patched one way in which that goes wrong.

**Fix.** A Kalman filter takes the same measurements. The loop still gives the time, but its variances cover that filter's and the distance between the two.
The last patch is deleted.

**Test.** `ThePiServo.GivesNoFalseLockUnderWildStampsFromPowerUp`. In 1,000 seeds none broke `time`, and no bound fell short.

**Cost.** A second filter on each link, under that servo only. Those nights were locked for 22% of the time, and 20% before.
