# A delay that a file named was not set, if it was the device's

**Seen.** A file added a route with `delay = 0`. The output kept the 5 ms that it had been given earlier, and echoed.

**Found by.** An independent test.

**Cause.** Nothing recorded that the key was written, so a value equal to the device's counted as none. An export left it out too.

**Fix.** The show and the table mark such a route, and an export states every delay. [The design](../absent-values.md).

**Test.** `test_device_delay.py`, and `TwinPlants`.

**Cost.** A rack of 0.2.0 refuses a version with such a route until it is upgraded. An exported route no longer follows its device's `delay`.
