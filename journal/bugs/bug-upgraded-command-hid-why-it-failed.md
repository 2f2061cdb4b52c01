# An upgraded command said that a running plant was down

**Seen.** A mute sent to a plant with no TLS asked "is the show up?". `status` with no token said "no plant is running". The page on upgrades did not warn that controllers would refuse to start.

**Found by** an independent test of the safer defaults.

**Cause.** A failed handshake had no message of its own. `status` took any error from the usual address for the absence of a controller.

**Fix.** The message names `--insecure`. `status` reports what a listener on that address says. The page lists what to prepare.

**Cost.** None.

**Test.** `test_a_command_says_what_it_lacks_to_ask_a_controller_with_tokens_and_no_tls`.
