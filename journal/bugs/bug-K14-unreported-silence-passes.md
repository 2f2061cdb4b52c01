# The checker passed unreported silence on every output (K14)

**Seen.** Every device lost its show time for 419 ms, with no power cut and no gap reported. The verdict was "No promise broke".

**Cause.** The allowance for a device that has just been powered up went to any device that said `no-show-time`.

**Fix.** It is given only until a life's first show time, or a box's first in this show.

**Test.** `test_check.py::test_a_device_that_drops_its_show_time_with_no_power_cut_still_owes_its_sound`. **Cost.** None.

**Checked.** An independent reader read the rule, which is only stricter, and saw no false alarm from it in 600 nights of the swarm.
