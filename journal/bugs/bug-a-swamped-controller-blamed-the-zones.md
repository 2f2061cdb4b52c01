# A controller that was behind said that zones had lost their power

**Seen.** Beside a label at ten sites, `status` blamed zones that were playing. A controller that was frozen for a second logged `gap-end-unknown` for gaps that were whole.

**Found by.** [A run on real machines](../real-machines.md#ten-sites), and an independent test.

**Cause.** A node's silence was counted up to the present, though its reports were waiting in the controller's own queue, or had been dropped there.

**Fix.** Silence is counted only up to what has been read. If a report waited 800 ms, or the queue stayed 100 ms long for that time, some may have been lost. No node is then judged until the controller has listened for 1.6 s. The verdict is Unknown, and an alarm says why if that lasts.

**Test.** `ASwampedController` and `AControllersQueue`, in `tests/alarms/swamped_test.cpp`.

**Cost.** A real fault at such a time is named later.
