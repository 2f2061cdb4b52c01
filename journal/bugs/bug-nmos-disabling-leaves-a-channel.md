# A scheduled NMOS disabling left the right channel playing

**Seen.** The crew removed the first part of a split stereo route in the last second before its disabling. The second part played on for good, though nobody had touched it.

**Found by.** A tester of [an earlier fix](bug-nmos-scheduled-disable-loses-crews-work.md), on real processes.

**Cause.** The further parts are found from the first. Once that is gone none is found, so all their removals are withdrawn.

**Fix.** Each part's removal stays armed for as long as its own output has the same channel of the same stream.

**Test.** `test_a_scheduled_disabling_removes_the_second_part_though_the_crew_removed_the_first` in `test_nmos.py`.

**Cost.** None.
