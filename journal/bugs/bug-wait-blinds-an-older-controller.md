# A rack that had waited for its table could not be muted by an older controller

**Seen.** A new rack started with no controller. A controller of `f7a7247f` then never saw it.

**Found by.** An independent test of [the report of waits](../waits.md), which had made the bug.

**Cause.** `waiting` was a new enum value, and a build drops any message with a value that it does not know. The rack repeated that gap in every status.

**Fix.** A wait is sent and saved as a flag beside the cause `lost`.

**Cost.** An older controller logs it as lost.

**Test.** `Codec.AWaitIsSentWithACauseThatEveryBuildOfThisFormatKnows`.
