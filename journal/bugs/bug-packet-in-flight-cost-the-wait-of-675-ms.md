# One packet in flight across a jump kept a new route silent for 675 ms

**Seen.** Both ends were renumbered by 283 ms, and then twice by 7 ms. A route that began then waited as if only one end had been.

**Found by.** The swarm (560004287).

**Cause.** The receiver remembers where a stream sounded before a small renumbering. It took that from any packet, also from one that was sent before the large jump and came after it.

**Fix.** Only a packet that could be played says where outputs sound.

**Cost.** None.

**Test.** `TwoTimes.ASilentOutputBeginsAtOnceThoughAPacketWasOnItsWay*`.
