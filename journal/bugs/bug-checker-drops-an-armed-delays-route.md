# The checker called a route wrong that an armed delay had rightly kept

**Seen.** `--edits --stores --copies --armed` 91710021 broke `play` and `ack`: "ran a route that nobody asked for". The sound was right.
A delay was armed, two applies followed, and the output was patched to a stream that the second had added. At its time the delay acted on that route, as it should.

**Found by.** The swarm.

**Cause.** The checker fitted every route that an armed request touches to each apply since it was accepted. The first apply's show lacked the stream, so it expected silence.

**Fix.** Only routes of the streams that the request names have waited through those applies. Any other was fitted as it went, and must now play with its delay. Silence there is an error.

**Test.** `ShowEdits.AnArmedDelayActsOnAStreamThatTheShowGainedAfterItWasArmed`.

**Cost.** None.
