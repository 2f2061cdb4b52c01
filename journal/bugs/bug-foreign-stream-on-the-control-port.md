# A foreign stream on port 5320 was accepted, and never played

**Seen.** Its patch replaced what the outputs played, and stayed `pending`.

**Found by.** An independent test.

**Cause.** The media lanes are given nothing that comes to the ports of control and of the votes, and the check of an SDP did not know of those.

**Fix.** A patch, an NMOS activation, a feed and a show file are refused by the lanes' own rule. What is stored already still opens.

**Test.** `ForeignRoutes.AreRefusedAShowsNameOrAReservedPort`, `test_a_feed_to_a_port_of_the_plants_own_is_refused`.

**Cost.** None.
