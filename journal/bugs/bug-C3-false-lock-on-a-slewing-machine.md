# Kernel stamps between machines gave false bounds

**Seen.** With a machine's clock 200 ppm out and its nodes a few milliseconds late, bounds fell short and locked clocks were 1 µs apart.

**Cause.** A stamp was put into rig time with the machine's correction as it was when the stamp was read. The correction also moved in
steps, at each turn of the gateway.

**Fix.** The gateway publishes the correction as one unbroken curve, and keeps its last 30 s. A stamp gets the value of its own instant.
Each new piece begins 100 ms after it is made, so a gateway that is held up changes nothing in the past.

**Test.** `test_clocks_between_machines_lock_truly_though_their_stamps_are_read_late` on the fake clock, and
`WallClock.AStampMeansTheSameHoweverLateItIsReadWhileTheMachinesAgreeTheirTime`.

**Cost.** The nodes' rig time trails a change of the gateway's rate by up to 200 ms, which is tens of microseconds that the report's figure
for the machines' disagreement leaves out.

**Checked.** An independent reader tried the tests of real stamps six times with random stops, and three times on starved cores; no bound fell short.
