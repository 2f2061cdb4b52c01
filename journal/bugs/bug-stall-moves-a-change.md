# A short stall moved a change of latency, or a scene

**Seen.** A rack at 800 ms was stopped for 500 ms across a change of latency. It changed late, and echoed its neighbour. A recall moved too, by up to 386 ms. An earlier check had once seen a change come 350 ms late.

**Found by.** An independent test. A review guessed at the scenes.

**Cause.** Control hands a change to the engine 60 ms ahead. The lane woke first, and played its whole backlog the old way. A cue that was past was then patched for the present.

**Fix.** The lanes stop before an armed change until they have it, and a cue that passed meanwhile keeps its sample. See [Reading a backlog](../reading-a-backlog.md).

**Test.** `AStall.ThatIsShorterThanTheLatencyChangesNoSampleAndNoGap`, `AStalledControl.HoldsNoPacketForLongerThanItCanWait` and `Armed.ARecallKeepsItsSampleAtARackThatStallsAcrossIt`.

**Cost.** While control is late with a change, packets wait in the rings, and have less margin.
