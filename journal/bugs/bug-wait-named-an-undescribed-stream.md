# The evidence of a wait named a stream that it had not described

**Seen.** `corvane check` called a true gap "a wait that there cannot be".

**Found by.** The swarm (580002319).

**Cause.** A stream that the manifest lacks was described only as its route began. This route was removed while its rack was still waiting for its table.

**Fix.** A `waiting` gap describes its stream too.

**Cost.** One more line of evidence for each such gap.

**Test.** `test_the_checker_raises_no_false_alarm_when[a-route-of-an-unforeseen-stream-ends-before-it-begins]`.
