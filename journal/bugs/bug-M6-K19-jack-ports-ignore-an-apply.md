# An apply turned a JACK stream into noise or silence

**Seen.** A stream that lost its `wav` sent the test signal. One that was widened, or given shorter packets, was silent, and a new
output had no port.

**Cause.** The ports were made once, for the formats and files that the device started with. After the ports had learned to follow
an apply, a stream that lost its `wav` was still silent until a restart: the layer that sends added files wrote zeros over JACK's
samples.

**Fix.** Ports follow the settings, and a stream needs only as many ports as it has channels. With JACK, a stream without a file
is left to JACK.

**Test.** `test_a_stream_that_an_apply_alters_carries_what_jack_gives_it` and
`test_an_apply_adds_and_renames_ports_and_the_new_ones_carry_sound`.

**Cost.** None.
