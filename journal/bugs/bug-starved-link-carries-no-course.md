# A flap elsewhere kept a sound link from carrying the common course

**Seen.** Neighbours on one switch echoed by 81 µs, again and again, behind delays one way and a flap of 150 ms.

**Found by.** Cutting night 580000697 of the swarm down to four faults.

**Cause.** The flap swapped the link's roles faster than the pulses came, so one end had no exchange for over 690 ms. It then neither sent nor took a course there, though its model of the link was good to 0.7 µs.

**Fix.** A course crosses a link while the neighbour speaks and the model is accurate enough.

**Test.** `TheSwarmFound.ACourseCrossesASoundLinkThatAFlapElsewhereHasStarved`.

**Cost.** None known. Bounds and locks take no part in this.
