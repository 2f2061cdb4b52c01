# The night after an apply was judged broken

**Seen.** One night applied a longer `latency`. The next, on the same disks and from the same file, played rightly, and its report said "took a latency that no show has".

**Found by.** A tester of the operator's tools, on real processes.

**Cause.** The checker took the run's file for the show, though the store had a later one.

**Fix.** The launcher records the stored show, and the checker starts from that.

**Test.** `test_a_night_is_judged_by_the_show_that_was_applied_the_night_before`.

**Cost.** None. The report's heading still gives the file's latency.

**Checked.** A tester of this fix found the same false verdict after a lost store. The launcher now takes the latency from the devices' disks too, if their show is later.
