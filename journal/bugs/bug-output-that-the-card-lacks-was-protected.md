# A route to an output that the sound card lacks was `Protected`

**Seen.** An amplifier of four outputs had a card with two. A route to outputs 3-4 made no sound, and had no gap and no alarm.

**Found by.** A tester of the clients.

**Cause.** Only the log said that those ports were joined to nothing.

**Fix.** A packet for an output that could not be joined to the card is a gap, until somebody joins that port to something.

**Cost.** A route that is wider than the card is `Failing`, though its first channels sound. An input that the card lacks is still sent as silence, like one with nothing plugged in.

**Test.** `test_a_route_to_an_output_that_the_card_lacks_has_gaps_until_that_port_is_joined`.
