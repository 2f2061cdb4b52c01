# A narrower NMOS stream removed a route of the crew's

**Seen.** A client put eight channels on outputs 1 to 8. The crew removed 3 to 8, and later patched channels 7 and 8 there itself. The client's next, stereo, stream removed that route.

**Found by.** An independent test of [the fix that made it](bug-nmos-narrower-stream-still-left-the-old.md).

**Cause.** `left_over` searched the whole width of the last activation, but the listing does not say who patched an output.

**Fix.** That half of the fix is undone: the search stops at the first output that no longer carries on. To tell the two apart would take a stored author for each output.

**Cost.** The old stream again plays on beyond a patch of the crew's. And if the crew puts the very same channels back with no gap, they still count as the activation's.

**Test.** `test_a_narrower_stream_spares_the_crews_own_route_of_the_one_before`. `test_a_narrower_stream_ends_the_one_before_beyond_a_patch_of_the_crews` is expected to fail.
