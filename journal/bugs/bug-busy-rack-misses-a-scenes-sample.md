# On a busy machine, racks missed a scene's sample with no fault

**Seen.** In the changeover on the installed Stenholt, 46 of 600 racks were named as late for one recall, by 3 to 85 ms. The reply was true, and `ack` broke since no fault excused them.

**Found by.** The benchmark. Each rack's records then showed that it had been armed over 200 ms ahead.

**Cause.** There were three.

- The recall itself [filled the cores](../cheap-recalls.md), and control threads went 200 to 240 ms without a turn.
- Control handed the patch to the lanes only 60 ms ahead.
- A rack whose first turn came in the last 10 ms took its streams for just joined, and chose to switch late. They had been joined since it was armed.

**Fix.** A cue remembers when its streams were joined. One for the earliest safe sample, which nothing can withdraw, is handed over 100 ms ahead. A recall takes fewer turns.

**Test.** `Scenes.ARackKeepsTheSampleThoughItsControlGetsNoTurnForLong`.

**Cost.** An edit or a mute's acknowledgement that comes just before a scene waits for up to 100 ms, where it was 60. A control thread that is stopped for those 100 ms and the latency is still late, and is named.
