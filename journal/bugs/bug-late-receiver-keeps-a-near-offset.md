# A receiver that came late played a foreign stream 150 ms behind the others

**Seen.** The sender had restarted with an offset 150 ms on, and announced it every second. Its receivers followed. One was then switched off and on, and stayed 150 ms behind them, while the status said `PROTECTED`. So did one that was patched from the same SDP.

**Found by.** A tester of [an earlier fix](bug-announcement-moves-a-playing-foreign-route.md), on real processes.

**Cause.** A receiver begins with its route's own offset. The packets then seem merely early, which that fix takes to bear the offset out.

**Fix.** The choice no longer rests on what a receiver heard earlier. The route's own offset stands whenever it plays the packets, even early, and the announced one is used only otherwise. That undoes the following of an offset up to 250 ms ahead.

**Test.** `ForeignRestart.AReceiverThatComesLatePlaysInStepWithOneThatHeardEveryOffset` and `AShortDelayDoesNotSendItBackToTheOffsetOfItsRoute`.

**Cost.** The bug below is back. Receivers with different paths can still choose differently if the packets are, to within that difference, just 250 ms early or just at their deadline.

**Open** (`early-offset-is-not-followed`). All receivers play such a sender late, together. Two fixes were built and undone. Believing the announcement
[let anyone move a playing route](bug-announcement-moves-a-playing-foreign-route.md), and believing it only after a leap parted the receivers.

No fix is possible that plays both of these nights rightly. In one, the sender restarted with an offset 150 ms on before any node listened, and announces it. In the other it has its route's offset,
sends 150 ms early, and somebody else announces the same, as SAP is not signed. Every packet and announcement is the same in both, and comes at the same time. The right place for a sample differs by 150 ms.
Keeping a followed offset in the route would not help, as no node has heard a change to follow. So the offset that the crew routed stands.
