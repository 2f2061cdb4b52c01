# A receiver that came late played a foreign stream 150 ms behind the others

**Seen.** The sender had restarted with an offset 150 ms on, and announced it every second. Its receivers followed. One was then switched off and on, and stayed 150 ms behind them, while the status said `PROTECTED`. So did one that was patched from the same SDP.

**Found by.** A tester of [an earlier fix](bug-announcement-moves-a-playing-foreign-route.md), on real processes.

**Cause.** A receiver begins with its route's own offset. The packets then seem merely early, which that fix takes to bear the offset out.

**Open** (`late-receiver-keeps-a-near-offset`). That fix made it. Such a receiver cannot tell this sender from an early one with a wrong announcement, but the others have seen the leap. Keeping the followed offset in the route has not been tried.
