# `corvane check` passed a plant that a grandmaster had left unlocked all night

**Seen.** [A grandmaster forced a new time](bug-only-voter-founds-a-second-time.md), 1 s out, on a playing plant. No device locked again, and `status` held.

**Cause.** Each device was given the time to slew onto its leader's time, which was 36 minutes, whoever had needed that time.

**Fix.** A device has no time to slew towards a time that no device began on, if none has lacked a time since that leader's power-up.
The manifest now says whether the election is the stock one, in which the best grandmaster does impose its time.

**Test.** `test_a_time_that_was_founded_for_no_device_gives_none_the_time_to_slew`.

**Cost.** None.
