# Sound that another maker's sender left out was spliced with no report

**Seen.** A sender with exact timestamps left out 1 ms now and then. Only the first was a gap. The release reported each.

**Found by.** An independent test of [the fix for rounded timestamps](bug-direct-patch-of-rounded-timestamps-crackled.md), which made it.

**Cause.** One error of under 2 ms counted as proof that a sender rounds, from 100 ms later and for good. Feeds shared that rule.

**Fix.** Rounding errs both ways, and keeps on. The proof now takes an error of each sign, and lapses after a second of exact timestamps. The second lane then covers the sender again, if its packets are back at their timestamps.

**Cost.** A sender that does round can still leave out under 2 ms unnoticed: nothing tells the two apart. One that corrects its timestamps only one way, or less than once a second, has a reported gap each time, as in the release.

**Test.** `ForeignSenders.AMillisecondThatTheSenderLeavesOutIsAReportedGapEachTime`.
