# A gap just before a power cut went unreported

**Seen.** Twenty packets were lost 45 ms before the cut.

**Cause.** Every gap waited 50 to 90 ms, to tell late from lost.

**Fix.** A gap that both legs have passed is reported 10 to 20 ms after its deadline, and any other after 50 to 60 ms.
To shorten the second wait too was tried, and called late copies lost.

**Open.** What falls within those waits before a power cut is not reported, and the checker keeps its allowance.

**Test.** `Gaps.JustBeforeAPowerCutAreReported`.

**Cost.** Routes are swept every 10 ms, and not 40, so a long gap comes in four times as many pieces.

**Checked.** An independent reader cut the power 50 ms into an outage: none of its packets was reported. To report them
sooner, a gap's cause would have to be corrected after it has been told, which neither the log nor the checker allows.
