# A narrower NMOS stream left the old one sounding beyond a patch, or after an apply

**Seen.** Eight channels, then the crew's patch of output 4, then two channels: outputs 5 to 8 played on. After an apply that changed the old stream's packet size, 3 to 8 did.

**Found by.** An independent test of [the first fix](bug-nmos-narrower-stream-leaves-the-old-one-sounding.md).

**Cause.** `left_over` stopped at the first output that something else had taken. `follow_route` took a changed description for another stream, and forgot the activation's width.

**Fix.** All of that width is searched for outputs that still have the activation's channels. A part that its own receiver has activated since is spared. The width is kept while the stream is the same one.

**Cost.** The listing does not say who patched an output. So a route of the crew's goes too, if it put the very same channels back on the same outputs. So the wider search [was undone](bug-nmos-narrower-stream-removed-the-crews-route.md), and only the case of the apply is mended.

**Test.** `test_a_narrower_stream_ends_the_one_before_*`, and `test_a_narrower_stream_spares_the_rest_*`.
