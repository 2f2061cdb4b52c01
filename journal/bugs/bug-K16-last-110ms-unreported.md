# A gap just before a power cut went unreported

**Seen.** Twenty packets were lost 45 ms before the cut.

**Cause.** Every gap waited 50 to 90 ms, to tell late from lost.

**Fix.** A gap that both legs have passed is reported 10 to 20 ms after its deadline, and any other after 50 to 60 ms.
To shorten the second wait too was tried, and called late copies lost.

So each gap is now told twice: a notice within 10 ms of its deadline, and the report once its cause is certain. The evidence's writer holds the notice,
and writes it as the gap if the power goes before the report. In the sim and in lockstep the checker allows 11 ms, and not 110.

**Test.** `Gaps.JustBeforeAPowerCutAreReported` and `Gaps.ThatRunIntoAPowerCutAreReportedButForTheLastTenMilliseconds`.

**Cost.** Routes are swept every 10 ms, and not 40, so a long gap comes in four times as many pieces. A delayed output that stalls for longer than the latency
no longer plays a packet whose gap it has noticed.

**Checked.** An independent reader cut the power 50 ms into an outage: none of its packets was reported. The notices mend that.

Another took the notices out, and `Gaps.ThatRunIntoAPowerCutAreReportedButForTheLastTenMilliseconds` failed.
