# A GStreamer sink ended its pipeline though the show still had its stream

**Seen.** A new `packet_samples`, a reset, or a controller that came up after a player with an empty disk ended the pipeline.

**Found by.** An independent test of the clients and connectors.

**Cause.** Each gives the stream a new number, and the sink looked for its name only at the start.

**Fix.** It looks again, for up to a second, and goes on if the caps are the same. It does not once its stream has been renamed, since the name may then be another's. The first attempt lost the buffer that met the change.

**Cost.** A sink whose stream has really gone ends a second later.

**Test.** `test_a_sink_plays_on_when_its_stream_gets_a_new_number_unless_its_caps_change`.
