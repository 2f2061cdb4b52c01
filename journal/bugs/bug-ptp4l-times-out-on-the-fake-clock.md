# ptp4l timed out in real time while the plant kept the fake clock

**Seen.** On a loaded host both fake-clock forms of `test_a_quiet_plant_behind_ptp4l_boundary_clocks_raises_no_alarm` failed. ptp4l dropped its master 90 ms after choosing it,
again and again, so the two grandmasters took turns and no device set its clock.

**Cause.** The fake clock did not reach ptp4l's timer files. Where it ran much slower than real time, our Announces seemed to have stopped.

**Fix.** ptp4l's timers now keep the fake clock. The test is unchanged.

**Test.** That one. Six copies on one core all pass. **Cost.** None.
