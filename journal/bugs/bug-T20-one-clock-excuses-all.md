# One slewing clock excused every device from locking (T20)

**Seen.** One amplifier came back 60 s out. The checker then asked no device of the plant for a lock for 36 hours, and passed evidence in which a healthy one stayed unlocked.

**Cause.** The time to slew was the widest distance between any two clocks of a part, for all of them.

**Fix.** Three seconds after the last fault, each clock is allowed only its own distance from its leader's time. Faults that come faster than that keep the wider allowance.

**Test.** `test_check.py::test_a_clock_that_has_far_to_slew_excuses_only_itself`. **Cost.** None.

**Checked.** An independent reader left switches, and then a backup that took the lead, 20 ms or 60 s out. There was no false alarm.
