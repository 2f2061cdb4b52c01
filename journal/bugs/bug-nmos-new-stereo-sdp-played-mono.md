# A stream that was made stereo while its NMOS receiver was disabled played mono

**Seen.** A mono stream was connected and disabled, an apply made it stereo, and it was connected by its new SDP. Only the left played.

**Found by.** A reviewer of the fix for [a receiver that was enabled after an apply](bug-nmos-unmute-after-an-apply-takes-neighbours.md), which made this bug.

**Cause.** A route that had all of its stream was taken for the crew's choice of channels.

**Fix.** Such a route grows onto the outputs that are free, when the client names the stream again or has staged it. One that is only switched on keeps its width.

**Cost.** None.

**Test.** `test_a_route_that_had_all_of_its_stream_grows_with_it_onto_free_outputs_when_it_is_connected_again`.
