# An output with no JACK port was silent, and protected

**Seen.** An apply added more outputs than the server's `--port-max` allowed. A route to one was counted as played. A stream called `output` did the same to every output, by taking their ports' names.

**Found by.** A tester of the clients and connectors, on real processes.

**Cause.** `JackPorts::play` left out the channels that had no port, and said that it had played.

**Fix.** Such a packet is a gap, so the route is failing. That stream's ports are called `output.in_1` and up.

**Test.** `test_a_route_to_an_output_whose_port_cannot_be_made_is_failing` and `test_a_stream_that_is_called_output_*`.

**Cost.** A route that lacks one port is silent on all its channels. One to a brand new output can begin with a short gap, which was silence before too.
