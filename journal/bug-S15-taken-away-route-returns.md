# In one random night, a route that had been taken away played again

**Seen.** Seed 770080, as clang drew it: amp-2 ran a route at 7.8 s that an acknowledged change had removed at 3.3 s.
Just before, a receiver and a controller came back on older disks amid two applies.

**Cause.** Never traced. It stopped showing with the fixes for [R1](bug-R1-unapplied-file-repatches-plant.md) and
[W5](bug-W5-table-sent-without-its-show.md), but the checker's rules for a lost store changed at the same time.

**Fix.** None of its own. The same night holds on 40 seeds, from 770060.

**Test.** None of its own.

**Cost.** None.
