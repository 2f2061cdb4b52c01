# The PI servo lost its lock under heat, and took 15 s to lock after a fault

**Seen.** `--pi` 91400107 and 91400053 broke `status`, as did 5 of 300 fresh nights.

**Cause.** Its fixed gains lag heat by a second, and its variance forgets a large error by only an eighth at each exchange.

**Fix.** It takes higher gains while its errors keep to one side. It starts again when a good measurement finds it over 2 µs out, or that uncertain.

**Test.** `ThePiServo.KeepsItsLockUnderHeat` and `LocksSoonAfterALongCut`.

**Cost.** It is no longer linuxptp's servo under heat, which matters to `bench/clocks`.

**Checked.** An independent reader tried 150 fresh `--pi` nights; it held. [A false lock as stamps go bad](bug-pi-servo-jumps-to-a-bad-stamp.md) was still there.
