# Transparent switches with a long tick kept losing the grandmaster

**Seen.** With `--tick-us 2000` and no fault, no clock stayed locked.

**Found by.** An independent test.

**Cause.** A Sync waits for a turn in each process, and for up to four at a quiet host's port. One that has waited over 3 ms gets no Follow_Up, since the switch's own rate could then put it out by over 120 ns.

**Fix.** A process with a transparent clock takes a tick of 500 µs at most, and says so. To vouch for a longer wait would have risked a false lock.

**Test.** `test_a_transparent_switch_takes_no_tick_that_would_hold_ptp_for_longer_than_it_can_vouch`.

**Cost.** Such a process cannot save turns by a longer tick.
