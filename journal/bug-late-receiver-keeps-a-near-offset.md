# A receiver that came late played a foreign stream 150 ms behind the others

**Seen.** The sender had restarted with an offset 150 ms on, and announced it every second. Its receivers followed. One was then switched off and on, and stayed 150 ms behind them, while the status said `PROTECTED`. So did one that was patched from the same SDP.

**Found by.** A tester of [an earlier fix](bug-announcement-moves-a-playing-foreign-route.md), on real processes.

**Cause.** A receiver begins with its route's own offset. The packets then seem merely early, which that fix takes to bear the offset out.

**Fix.** The choice no longer rests on what a receiver heard earlier. The route's own offset stands whenever it plays the packets, even early, and the announced one is used only otherwise. That undoes the following of an offset up to 250 ms ahead.

**Test.** `ForeignRestart.AReceiverThatComesLatePlaysInStepWithOneThatHeardEveryOffset` and `AShortDelayDoesNotSendItBackToTheOffsetOfItsRoute`.

**Cost.** The bug below is back. Receivers with different paths can still choose differently if the packets are, to within that difference, just 250 ms early or just at their deadline.

**Open** (`early-offset-is-not-followed`). All receivers play such a sender late, together. One that comes late cannot tell it from an early sender with a wrong announcement. Believing the announcement
[let anyone move a playing route](bug-announcement-moves-a-playing-foreign-route.md), and believing it only after a leap parted the receivers. Keeping the followed offset in the route has not been tried.
