# The old route under a pending swap was known only to its receiver

**Seen.** A swap waited for a sender that was off. The old route, which should play on, fell silent if:

1. the receiver lost its disk, or restarted while the swap was an apply's or had been replaced;
2. the swap was asked while the receiver was off, or was playing unconfirmed;
3. the swap's other output was patched again, and the receiver restarted;
4. a change of its delay was armed;
5. an apply removed its stream, for which no consent was asked.

And the other way round, 6: beside any armed change, an old disk brought back a route that an acknowledged apply had replaced.

**Found by.** A tester of the clients (1), and the check of the promises (2 to 6).

**Cause.** The controller did not know of that route. The receiver had to guess from its open requests which routes to save, and whether those on its disk were still due.
In 4, every cue was treated as a scene, which keeps its sample.

**Fix.** The ledger notes the routes that a change replaces, in the commit that issues it, and each status corrects that. Every acknowledgement follows a status, so none stays that an acknowledged request has replaced.
A receiver that has restarted is told them with its table, in place of those on its disk. If the table has just come from that disk, they are only added. An apply lists them as losses while the receiver
says that they sound. A cue that only changes delays ends no wait.

**Test.** `AWaitingSwap.*` and `ShowEdits.TheRouteUnder*`. `Changeover.APlainSwapToADeadStream...` had expected silence after a lost disk. It now expects sound and no gap, on the same night.

**Cost.** A ledger's record has one new field and a directive two, which earlier builds skip. An ordinary swap needs no more commits. An apply that removes the stream under a waiting swap now needs consent.

**Left.** With no controller in reach, a receiver that restarts has only its own copy, as before.
