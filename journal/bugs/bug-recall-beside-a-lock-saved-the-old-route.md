# A recall beside a lock left the old route in the table

**Seen.** A scene had one route over a locked output and a free one. The recall played, but a backup and an export held the route from before it. The next morning the rack played that route until the desk was on.

**Found by.** An independent test.

**Cause.** The table asked only a route's first output whether a cue had set it, and so saved the old route as outgoing. The switcher had made the same switch 60 ms earlier, and had struck the old route from a table that did not have it yet.

**Fix.** A cue is judged for each output, and [the table records what the switcher decided](../what-is-heard.md). An assertion compares the two after every change.

**Test.** `OneRack.ARecallBesideALockLeavesNoOldRouteToComeBack`, and `WhatIsHeard.*`.

**Cost.** None.
