# The checker read a name by the other side of a fork

**Seen.** `swarm --edits --stores --forks --replay 8300427` blamed a rack for falling silent at a `show keep`.

**Found by.** The swarm, once changes to the controller had moved that night's timing.

**Cause.** The two sides gave the name `spare` to different streams. The leader and the rack were on one side, and read a swap by its names. The checker went by the last acknowledged apply, which was the other side's.
The keep removed the stream that the rack had, but not the one that the model had.

**Fix.** The names of the leader's version count too, if it is neither an ancestor nor a descendant of the last acknowledged one. A first guess, that the rack took a keep and an apply in one step, was wrong.

**Cost.** During a fork, the checker accepts either side's reading.

**Test.** `TheSwarmFound.AKeepEndsThoughAReceiverThatItRemovedIsAddedAgain`, with its seed unchanged.
[The tenth review](../test-review-10.md) planted violations beside the rule, and narrowed it.
