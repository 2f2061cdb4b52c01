# The console's test of two seconds timed the host

**Seen.** At a load of 200, a cut uplink was named after 2.39 s of the rig's time, and the test failed.

**Found by.** A run of the whole suite.

**Cause.** Lockstep waits only for the nodes' turns. Its time ran on while the test started three commands, and while the browser and the controller's server waited for a core.

**Fix.** The limit is judged with the rig on the fake clock. The page's timers and requests are stepped with that clock, 20 ms at a time, and each request and answer waits for the next step.
The alarm is named after about 0.85 s. Every step until the cut ends must show one alarm and `Unprotected`.

**Cost.** One more rig and browser, for about 20 s. The test in lockstep keeps all its other assertions, and its limit too under `make realtime`.

**Test.** `test_a_cut_blue_uplink_is_one_alarm_that_names_it_within_two_seconds`, in `test_console_deadlines.py`.
