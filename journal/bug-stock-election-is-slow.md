# A stock election is slower than its promise

**Seen** `swarm --stock` breaks `election` in about 1 night of 100, and in 14 of 60 with `--voters --sick-leaders`. No other promise broke first in those nights.

**Cause** In the two that were traced: a grandmaster whose cables all come back listens for 2.5 s before it leads, as other makers' clocks may be silent for so long. And a leader that had failed takes the lead back after 10 s
with a good link, when the checker takes the plant to have settled, so the 2 ms of that handover count as two leaders.

**Open** (`stock-election-is-slow`) No mend was tried. The wait could be cut where every neighbour is a switch of ours, and the checker could be told of a handover.
