# The fake clock could run on while a thread still had work

**Seen.** On a loaded host, `test_jack.py::test_two_racks_with_different_periods_...[deadlines]` failed once, with JACK's dummy card reporting overruns on a clock that should wait for it.
With 20 copies on three cores, one logged an overrun of 6 ms.

**Cause.** Two races in the test's own clock, found by reading. A thread that was held up between going to sleep and counting itself out left the count of waking threads one short.
And threads that wake one another could each be idle at the moment when it was looked at.

**Fix.** The driver waits on each thread's own state, and takes the programs for idle only if none of their threads ran during the look. No test's limits changed.

**Test.** None forces either race. The same 20 copies then logged no overrun, which is too few runs to prove it. **Cost.** About 5% of such a test's time.
