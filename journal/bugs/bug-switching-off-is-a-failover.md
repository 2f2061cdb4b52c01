# Switching off for the night leaves racks on the spare desk

**Seen.** In a show with no controller, the main desk was switched off a second before the spare desk and a rack. On the next night that rack played the spare, and one that had gone off earlier played the main desk.

**Found by.** An independent test of racks.

**Cause.** Such a rack [now keeps a failover](bug-failover-is-forgotten-with-no-controller.md), as one with a table always has. Before that, every restart reverted.

**Fix.** The backup's sender draws a number at power-up, and again once no rack has been on it for 30 minutes. A rack saves that number with the failover.
At its next start it asks for the number, and forgets the failover if that has changed, unless another rack says that it still holds the same one. That takes 160 ms, less than either end needs to get show time.
With no answer the failover stays.

**Cost.** While a failover lasts, 50 small notices a second on each network. A power cut that takes the spare desk and every rack on it is a revert, for all of them alike.
A spare desk of `f7a7247f` never answers. A show that names a controller is as before, even if that has never run: there the alarm and `route revert` are the remedy.

**Tried.** [Saving a failover only once the first source is heard again](../../experiments/kept-failovers/save-when-the-source-returns.patch) gave the main desk on the second night.
But a rack that restarted in mid-show, while the dead desk came back, then played another desk than its neighbour. The checker found `keep` broken by the switching off, too.
In both runs a rack sees its first source die, loses power, and then hears both desks. To tell them apart it must ask its neighbours, or know whether the backup's sender has restarted.

**Test.** `AFailover.InAShowWithNoController*` and `AFailoverStore.*`. The checker allows such a return only with no controller, after a restart of the rack and of the backup's sender.
