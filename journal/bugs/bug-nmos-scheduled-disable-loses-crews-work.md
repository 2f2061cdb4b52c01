# A scheduled NMOS disabling lost what the crew did in its last second

**Seen.** It removed a patch that had replaced the second part of its split route. Enabled again, the receiver had old delays, or none.

**Found by.** A reviewer of [an earlier fix](bug-nmos-activation-drops-neighbours-delay.md), on real processes.

**Cause.** It was armed as one removal of all the parts' outputs, and noted their delays only then. Any change at the device made the second output forget its own.

**Fix.** Each further part has its own armed removal, which is withdrawn if the crew patches that output. The delays are noted again at each change until its time.

**Test.** `test_a_scheduled_disabling_spares_what_the_crew_patched_over_a_part_in_its_last_second` and `test_a_scheduled_disabling_remembers_the_delays_of_its_last_second`.

**Cost.** The log has a line for each part. The withdrawal needs the same leader, and must reach the receiver in time, so a patch in the last few milliseconds can still be removed.
