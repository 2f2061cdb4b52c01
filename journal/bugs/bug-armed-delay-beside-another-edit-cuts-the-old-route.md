# An armed delay cut the route under a swap if its request had another edit

**Seen.** Output 1's swap waited for its sender. One armed request changed that output's delay and added a route on output 3. At its sample, output 1 fell silent.

**Found by.** A reviewer of the fix for [the old route's single copy](bug-outgoing-route-has-one-copy.md).

**Cause.** A cue ended the wait on all its outputs unless every one of its steps was a delay.

**Fix.** It ends the wait only on outputs that one of its other steps is about.

**Test.** `AReceiversQueue.ACueGivesNoSourceToOutputsThatItOnlyDelays`.

**Cost.** None.
