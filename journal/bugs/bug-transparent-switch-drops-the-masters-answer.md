# A transparent switch dropped the master's answer, and a device had no time

**Seen.** In the clock wars behind transparent switches with kernel stamps, a device that had one network had no source for up to 11 s, and `election` broke.
That was so in 4 seeds of 6 on d874639, though not in the seed of `test_the_bound_stays_true_through_the_clock_wars`.

**Cause.** A switch passed on only the first Delay_Resp to a request from each port. Every relay answers a follower that has not yet completed an exchange,
so beyond a trunk a relay's answer could always come first. The follower then never completed one.

**Fix.** Once a request's residence is known, every response to it is passed on.

**Test.** `Transparent.TheMastersResponseIsPassedOnThoughARelayBeyondTheSamePortAnsweredFirst`. That night now breaks only `status`, as it may, in 8 seeds of 8.

**Cost.** More Delay_Resps cross a switch while relays serve.
