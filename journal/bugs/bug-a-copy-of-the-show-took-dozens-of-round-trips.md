# A label took a minute at a controller that was behind

**Seen.** At ten sites on real machines, a label reached the boxes after 86 s.

**Found by.** [A run on real machines](../real-machines.md#ten-sites).

**Cause.** A version went to each keeper, and to each holder of a copy, 8 kB at a time. Each piece waited for an answer, which the controller read a second late.

**Fix.** The first chunk is the whole copy, up to 1 MiB, paced for the box's link. A repeat is short, and a long chunk that did not arrive halves the next.

**Test.** `ALargeShow`, in `show_copies_test.cpp`.

**Cost.** On a lossy path a copy can be sent about twice over. A leader still fetches a copy 8 kB at a time, since a box does not pace what it sends.
