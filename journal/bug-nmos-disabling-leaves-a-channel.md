# A scheduled NMOS disabling left the right channel playing

**Seen.** The crew removed the first part of a split stereo route in the last second before its disabling. The second part played on for good, though nobody had touched it.

**Found by.** A tester of [an earlier fix](bug-nmos-scheduled-disable-loses-crews-work.md), on real processes.

**Cause.** The further parts are found from the first. Once that is gone none is found, so all their removals are withdrawn.

**Open** (`nmos-disabling-leaves-a-channel`). That fix made it. Judging each part by its own output has not been tried.
