# One hiccup of a foreign sender left the show failing

**Seen.** A sender ran 10 ms late for a second, and dropped its backlog. Every stamp was true, but `out-of-place` stayed up.

**Found by.** An independent test of [the mark for a small move](bug-foreign-move-has-no-mark.md), before its release.

**Cause.** The mark took the packets' age just before a jump of timestamps for their true age. That was the disturbed one.

**Fix.** The mark is undone.

**Cost.** A small move of the offset has no mark again.

**Test.** `Foreign.ASenderThatLagsAndThenDropsItsBacklogIsNotOutOfPlace`.
