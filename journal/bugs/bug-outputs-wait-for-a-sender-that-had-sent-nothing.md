# Outputs waited for a renumbering that came before the sender's first packet

**Seen.** A sender took a provisional time, and the older one a millisecond later. Outputs that began half a second after that missed 46 packets that were owed.

**Found by.** The swarm (`--harsh --unseen-delays --asymmetry` 5540048).

**Cause.** A silent output waits 675 ms after its sender's renumbering, since others may still sound in the old place. Here none could.

**Fix.** Such a sender says so, and its renumbering is then no reason to wait.

**Test.** `TwoTimes.AnOutputBeginsAtOnceIfItsSenderWasRenumberedBeforeItsFirstPacket`.

**Cost.** The highest bit of the renumbering's age, in the RTP extension.
