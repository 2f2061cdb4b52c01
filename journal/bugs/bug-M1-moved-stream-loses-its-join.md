# Moving a stream to another sender left the old sender deaf to it

**Seen.** A desk that also played its own mix was silent for good after the mix moved.

**Cause.** The join of a host's own stream and the join from any source were counted apart, but are one membership in the kernel.

**Fix.** The membership is left only when neither join remains.

**Test.** `test_a_device_that_played_its_own_stream_plays_it_on_from_the_sender_that_it_moves_to`.

**Cost.** None.
