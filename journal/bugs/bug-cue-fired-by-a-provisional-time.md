# A rack that started on a fast provisional time kept a cue that it had fired early

**Seen.** A stage came up before its uplinks, with a grandmaster two hours fast. Its rack fired a recall that was armed for an hour ahead, and went on
playing it in the healed plant.

**Found by.** An independent test.

**Cause.** Cues fire by any time, nothing took one back, and the leader closed it without looking at the time.

**Fix.** The table notes that a cue fired by a provisional time. On a surer time the rack arms it again if it is over a second early, and the leader
does not close it meanwhile. Two other ways lost. Not firing by a provisional time would stop every cue in a plant that lacks a quorum. Taking back
every cue whose sample is ahead would undo rightful ones when show time is founded again, earlier.

**Test.** `AnEarlyCue.*`.

**Cost.** One more field in a table, which an earlier build refuses while it is set. The rack still plays the cue for as long as it is on the wrong
time.
