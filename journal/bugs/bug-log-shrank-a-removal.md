# The log gave a range of outputs as its first output

**Seen.** `route remove amp:1-4` and `route remove amp:1` read the same in `corvane log` and `armed list`, though the first silences more. A delay given with a route was not shown.

**Found by.** An independent test.

**Cause.** The words for an edit had its first output, and its count only as part of a source.

**Fix.** They give the range, "alone" for one output of a route, and the delay.

**Test.** `LogWords.TellEveryRangeOfOutputsFromEveryOther`.
