# A receiver that was away took armed changes out of turn

**Seen.** Two amplifiers got the same requests. One was off, and on its return ended on another stream than its twin (R10 and
W18).

**Cause.** Each overdue cue was folded into the table as it left the queue, so the order was that of asking, and not of time.

**Fix.** Each operation keeps the show time at which it was accepted. Only the cues up to that time are folded before it. The
checker now holds two armed changes to the order of their samples.

**Test.** `Words.ARackThatWasAwayTakesArmedChangesInOrderOfTime`,
`Words.ARackThatWasAwayTakesEachEditOnTheSameSideOfAnArmedChangeAsItsTwin`.

**Cost.** A new field in the store's queue. An older controller cannot open a store that has requests queued.

**Checked.** An independent reader compared twin racks over 4,500 random nights of the routing model. Three ended apart, for [one
more cause](bug-roll-call-moves-a-scene-past-an-armed-change.md), now mended. A store that the build before had left with queued
and armed requests completed them. `corvane check` still passes the nights that first showed these bugs: it asks no cause of
`superseded`.
