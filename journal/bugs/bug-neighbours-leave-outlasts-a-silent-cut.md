# A neighbour's leave makes a silent cut last longer

**Seen.** On Linux bridges, one of two amplifiers was silently cut off on both networks, and the other left their stream meanwhile. After the cut the first was silent for 40 to 170 ms more, in 5 cuts of 6.

**Found by.** The last check of the promises.

**Cause.** Inferred from the timing, with no capture. The leave makes the switch query its trunk. The cut device cannot answer, so the trunk is pruned until that device's next join, of which there are four a second.

**Fix.** A leg whose streams and all other traffic stopped together over 0.5 s ago reports its streams every 5 ms, in one message. A dead sender does not start this, since PTP is still heard, so no switch gets such reports from a whole plant.
The kernel cannot be made to do it: each leave and join puts its report's timer back.

Three cuts of 4 s on Linux bridges then silenced the output for 3,997, 4,003 and 3,998 ms.

**Test.** `test_a_device_that_hears_nothing_at_all_reports_its_streams_in_any_10_ms`.

**What is left.** Up to 5 ms and the switches' own time after such a cut, reported as a gap. No receiver can see that a silent cut has ended.

**A cut of control traffic alone** stops IGMP too, so the same leave silences the receiver from 2 s later until the cut ends: 5,140 packets in a run that had no gap without the leave. No receiver can prevent that.
The checker now counts a neighbour's leave on Linux bridges as a time at which the receiver must join again, and excuses it as it does any join that a fault hinders.
