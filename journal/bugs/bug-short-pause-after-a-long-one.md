# A short pause loses sound if it follows a long one

**Seen.** At 1 s of latency a desk with 30 streams was paused for 1.05 s, and a second later for 0.6 s. It lost 957 ms, where the first pause alone must cost about 50. That breaks `play`.
At 100 ms, pauses of 120 and 60 ms lost 55 ms, and not 21.

**Found by.** A tester of the fix for [a thawed sender](bug-thawed-sender-overflowed-a-port.md).

**Cause.** That fix made it. After a skip the sender is a whole latency behind, and `Sender::begin_burst` lets it gain only 10% or 80 Mb/s. Until it has caught up, a second pause finds little margin.
If that skips, the slow catching up begins again.

**Fix.** [A sender is told its room](../catching-up.md#a-sender-is-told-its-room).
