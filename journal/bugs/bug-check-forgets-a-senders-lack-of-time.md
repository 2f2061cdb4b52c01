# The checker owed a frozen receiver what its sender had no time for

**Seen.** Night 900006280: 141 packets "never captured by the sender", which had no path to any grandmaster.

**Found by.** The swarm.

**Cause.** The route began just before a freeze of 13 s, and was reported after it. By then the checker had forgotten when the sender had no time.

**Fix.** It keeps those times, which are one span for each start.

**Test.** `TheSwarmFound.AReceiverThatThawsIsNotOwedWhatItsSenderHadNoTimeFor`.

**Cost.** None.
