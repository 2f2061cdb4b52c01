# An edit that was taken before the controller knew the time came after a later armed change

**How it showed.** In `swarm --copies --armed --replay 88200084` a delay and a swap were asked for at 7.1 s, and acted on a route that was armed for 8.9 s.

**Found by.** The swarm.

**Cause.** A controller learns show time from the devices. One that had heard none gave its queue the time at which it first did, which was after the armed change.

**Fix.** It notes its local time at each such request, and counts back to that (`Term::date_of`). One that it found in the store gets the time at which its own term began.

**Cost.** None.

**Test.** `Words.AnEditThatALeaderTookBeforeItKnewTheTimeStillComesBeforeALaterArmedChange`.

**Open, with no fix possible.** In that seed a standby took the edits with every switch off, and lost the lead before it had heard a device. The next term began at 9.3 s.
No node has a clock that ran through both terms and saw the requests, so the store reads the same whether they came before 8.9 s or after. To refuse every edit until a device is heard would stop patching while the plant is off.
The edits were `pending` until after the armed change, all receivers take the same order, and the replies are true. The checker knows true time, and asks for the other order.

**Later.** [Mended](../replace-only-what-was-seen.md), and its case became an ordinary test.
