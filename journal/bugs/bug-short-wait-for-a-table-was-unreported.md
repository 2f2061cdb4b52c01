# A start that waited under half a second for its table was not reported

**Seen.** In night 1410000344 an amplifier was silent for 0.64 s after it had show time, with no gap.

**Found by.** The swarm.

**Cause.** A wait of under 0.5 s was no gap, and the route's patience of 0.2 s for its first packet then began afresh.

**Fix.** A table that comes over 0.25 s after show time makes the whole wait a gap, and its routes count their own from there.
A limit of 10 ms was built too. A spare that takes a place then always reports 65 to 70 ms, and a rack that restarts amid a swap 0.1 s. Those are true, but they depend on the host, and the guide and one other test expect none. It was left for lack of time to find any others.

**Cost.** A few more starts report a gap. A wait of under 0.25 s is still unreported.

**Test.** `test_a_rack_reports_even_a_short_wait_for_its_table`.
