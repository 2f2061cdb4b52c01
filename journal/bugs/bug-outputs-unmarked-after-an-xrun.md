# A sound card's outputs were out of step after an xrun, and unmarked

**Seen.** By reading: a card that loses less than a period plays late by that much for up to half a second, while its device says locked.

**Cause.** Only the bridge to the card knew of the doubt.

**Fix.** From the server's word of an xrun until the card has proved to be in step, or has jumped, each block of audio is marked unlocked.

**Limit.** A block is marked when it is handed over. What the card already held, for one latency and the route's delay, has no mark. The device's clock is sound, so its status does not change.

**Test.** `ACardThatLosesLessThanAPeriod.SaysThatItMayBeOutOfStepUntilItHasJumped`. By hand, a real server that was stopped for 300 ms left marks in the evidence for about 200 ms.

**Cost.** An xrun that lost no time is marked too.
