# corvane_open() gave a device that could not start

**Seen.** With a show file and interfaces that do not exist, it returned a device and no reason.

**Found by.** An independent test of takes and the library.

**Cause.** The first call of `stop` counted as a good start, and a node that had settings made that call before it looked for its interfaces.

**Fix.** `stop` is asked only by a node that runs.

**Cost.** None.

**Test.** `test_a_device_that_cannot_start_is_not_opened_though_it_has_a_show`.
