# An NMOS reconnection replaced a route that the crew had patched since

**Seen.** Receiver 2 took the right output of receiver 1's stream, and the crew later patched that output. Receiver 1 was sent its stream again, and the crew's route was gone.

**Found by.** A reviewer of the fix for [a stereo stream that stayed mono](bug-nmos-reconnected-stereo-stays-mono.md), which made this bug.

**Cause.** A route that was connected again took back all that had been cut off, whoever had those outputs by then.

**Fix.** It takes back only outputs that are free. So the same PATCH, sent again, changes nothing either.

**Cost.** The neighbour must be disabled before the stream is connected again, and not in the same salvo.

**Test.** `test_a_route_that_is_connected_again_spares_what_the_crew_has_patched_since_it_was_cut`.
