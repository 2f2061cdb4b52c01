# A stock election is slower than its promise

**Seen** `swarm --stock` broke `election` in about 1 night of 100, and in 14 of 60 with `--voters --sick-leaders`.

**Cause** A grandmaster whose cables all came back listened for 2.5 s before it led, as other makers' clocks may be silent for so long. And a leader that had failed took the lead back after 10 s
with a good link, which is after the plant must have settled.

**Fix** It listens for 625 ms if only boundary clocks of ours have been heard on its cables. A failed leader takes the lead back after 5 s, and only once, so that a fault which comes and goes moves the lead three times at most.

**Test** `AStockElection.HasALeaderSoonAfterItsCablesComeBackToSwitchesOfOurs`, `AStockElection.HandsTheLeadBackWhileThePlantSettlesAndOnlyOnce`.

**Cost** After a second failure the best dataset leads again only on `order take-over`, on a restart, or when the backup fails.

**Open** (`stock-election-is-slow`) Two of those 60 nights are left, and were traced. No mend was tried for them.

- Two grandmasters come back together. The worse wins, and the better takes the lead as soon as it has adopted that time, 2.3 s after the failure. A stock election asks for that handover.
- A grandmaster restarts beside an acting switch whose time came from bad stamps. It takes that time for a guess, and does not lead with it. That part has no quorum, so no lock is lost.

Also seen, with no case: behind transparent switches, with every timing message replayed a second later, a backup takes 2.4 s to lead.
