# A receiver whose activation had followed a moved stream could not be enabled again

**Seen.** After it had been disabled, `master_enable` alone was refused with 400.

**Found by.** A reviewer of [an earlier fix](bug-nmos-activation-lost-when-stream-moves.md), on real processes.

**Cause.** `/staged` kept the stream's old source.

**Fix.** When such an activation takes effect, `/staged` gets the addresses that play.

**Test.** `test_a_receiver_that_followed_a_moved_stream_can_be_enabled_again`.

**Cost.** None.
