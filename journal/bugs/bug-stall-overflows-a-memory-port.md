# A stall within the latency overflowed a memory port, and then cost all of itself

**Seen.** A recorder with a latency of 1 s and 128 channels was stopped for 0.8 s, and lost all of that on both networks.

**Found by.** An independent test.

**Cause.** A ring held 100 ms of its line, whatever the latency. After an overrun its reader jumped to the newest frame.

**Fix.** Every ring has the greatest size, 32 MiB, since it takes memory only as far as a backlog has reached. A node that is overrun resumes near the oldest whole block. A switch still starts afresh, since the search for that block is work that a lying host could cause in every turn.

**Test.** `MemoryPorts.ANodesRingHoldsASecondOf128ChannelsAndALongerStallCostsOnlyTheOldest`.

**Cost.** A frozen node can take 32 MiB on each network, where a 1 Gb/s port took 12. A stall of over 32 MiB still loses its oldest part: to raise that would change the rings' layout.
