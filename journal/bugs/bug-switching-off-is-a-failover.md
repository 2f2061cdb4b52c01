# Switching off for the night leaves racks on the spare desk

**Seen.** In a show with no controller, the main desk was switched off a second before the spare desk and a rack. On the next night that rack played the spare, and one that had gone off earlier played the main desk.

**Found by.** An independent test of racks.

**Cause.** Such a rack [now keeps a failover](bug-failover-is-forgotten-with-no-controller.md), as one with a table always has. Before that, every restart reverted.

**Fix.** None: it is open. The rack's log warns whenever a route starts on its backup, and gives the remedy.

**Tried.** [Saving a failover only once the first source is heard again](../../experiments/kept-failovers/save-when-the-source-returns.patch) gave the main desk on the second night.
But a rack that restarted in mid-show, while the dead desk came back, then played another desk than its neighbour. The checker found `keep` broken by the switching off, too.
In both runs a rack sees its first source die, loses power, and then hears both desks. To tell them apart it must ask its neighbours, or know whether the backup's sender has restarted.

**Test.** The case `switching-off-is-a-failover` is expected to fail. `AFailover.InAShowWithNoControllerOutlastsARestartDuringWhichTheFirstSourceReturns` is what the attempt broke.
