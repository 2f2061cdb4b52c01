# A neighbour's leave makes a silent cut last longer (open)

**Seen.** On Linux bridges, one of two amplifiers was silently cut off on both networks, and the other left their stream meanwhile. After the cut the first was silent for 40 to 170 ms more, in 5 cuts of 6.

**Found by.** The last check of the promises.

**Cause.** Inferred from the timing, with no capture. The leave makes the switch query its trunk. The cut device cannot answer, so the trunk is pruned until that device's next join, of which there are four a second.

**Open.** The case is `neighbours-leave-outlasts-a-silent-cut`. No fix has been built. A receiver cannot see that a silent cut has ended, so only more frequent joins would shorten it.
