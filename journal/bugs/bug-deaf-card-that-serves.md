# A node whose card stamps no arrivals never fell back, if it started before its grandmaster

`test_the_kernel_stands_in_for_a_card_that_gives_no_stamps…` failed in 4 of 62 runs, all on a loaded host. Load alone did not bring it back (0 of 24). Starting the amplifier before the grandmaster did: 7 of 8.

With no other clock in reach, the node began to serve. A port that serves watched only the stamps of Delay_Reqs, and none came. The grandmaster's Syncs came with no stamp and were dropped, uncounted, so the node could neither yield nor fall back. Load only changed which of the two started first.

A Sync with no stamp now counts as missed in any state. Only the type that the port needs counts as proof that the card works, since a card may stamp one type and not the other. The same eight starts then all pass, and `ACardThatStampsNoArrivals` has the case on virtual time.
