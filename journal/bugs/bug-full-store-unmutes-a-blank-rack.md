# A full store let a rack with an empty disk sound a muted output

**Seen.** The rack played its file's routes at full level, though the controller had its table.

**Found by.** An independent test of the control plane, on installed nodes.

**Cause.** The mirror travels in the Grant, which waits until the store has saved a new epoch.

**Fix.** After 100 ms the leader sends the Grant without its stamp. The receiver takes the mirror if that loses nothing, and plays it unconfirmed. No session begins.
Staying silent instead would have kept every rack that restarts silent for as long as the disk was full.

**Cost.** While the store is full the offer is repeated, at length every 5 s.

**Test.** `Settings.ARackWithAnEmptyOrOldDiskGetsItsMutesAndRoutesFromAStoreThatIsFull`.
