# A stereo NMOS activation that was split for its delays lost a channel

**Seen.** A salvo that also disabled the second receiver removed the right channel. Moved to the second receiver, the stream played only its right channel.

**Found by.** A reviewer of [an earlier fix](bug-nmos-activation-drops-neighbours-delay.md), on real processes.

**Cause.** The second part was taken for the second receiver's own route, with channels that the crew had chosen.

**Fix.** Every part belongs to the receiver whose activation made it. When that is disabled, the other outputs remember only their delays.

**Test.** `test_the_second_part_of_a_split_route_is_not_the_second_receivers` and `test_a_split_route_that_is_moved_to_its_second_output_has_both_channels`.

**Cost.** None.
