# A unicast feed of over 5,000 packets a second was policed as not media

**Seen.** A feed of 64 channels, or of 125 µs packets, lost a third or more at a wall socket. The same by multicast played.

**Found by.** An independent test.

**Cause.** The edge's guard took only multicast for media.

**Fix.** What is sent to the address and port of one of the show's feeds is media too. Other unicast stays limited, or any guest could fill a rack's link.

**Test.** `AUnicastFeed.IsMediaAtAWallSocketOnceTheShowHasIt`.

**Cost.** None.
