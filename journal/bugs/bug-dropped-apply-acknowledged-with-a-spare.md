# An apply that had been dropped was acknowledged, because a spare's followed it

**Seen.** An empty store took an apply, which was pending, and then a `box replace`. A later version came back from the nodes, and kept the spare.
The first apply's edits were dropped, and it was told `acknowledged`.

**Cause.** The second version said that it had only placed spares, though it built on the first. All its requests were carried into the later version.

**Fix.** A version says so only if no other kind of apply was pending before it.

**Test.** `plant.ShowEdits.AnApplyThatGivesWayIsNotAcknowledgedForTheSakeOfASpareThatFollowedIt`.

**Cost.** Such a replacement waits for more than half of the nodes. If a later version comes back it is `superseded`, and must be asked for again.
