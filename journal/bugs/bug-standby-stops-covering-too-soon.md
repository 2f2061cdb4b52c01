# A long stall of the first lane ended with a few lost packets

**Seen.** With two lanes at 10 to 30 ms, a first lane that came back from a stall of 500 ms left up to 3 ms of silence, reported as an overrun.

**Found by** a test of long stalls, once the standby looked every 6 ms at a long latency too.

**Cause.** The standby passes over what the first lane has committed, unless it is covering. It counted as covering only while it played packets that had waited for longer than a rest.
It looks more often than that, so it stopped counting. The first lane then woke to a ring that had overflowed, and committed all of it unread.

**Fix.** The standby covers while the first lane is over 5 ms behind its own schedule, and for one turn more. The engine's guess is gone.

**Test.** `ALongStall.EndsWithNoLossAtAnyLatencyAndInstant`, which lost sound in 10 of its 16 nights before.

**Cost.** None. A short takeover now reads nothing twice.
