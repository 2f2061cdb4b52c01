# Controllers that were only given certificates could not pass on a mute

**Seen.** After `--tls-cert` and `--tls-key` were added, as the refusal to start advised, a mute at the standby ended with "no controller leads".

**Found by** an independent test of the safer defaults.

**Cause.** `advertise` and `peers` still said `http://`. The command dropped a redirection out of TLS without a word.

**Fix.** A controller with a certificate takes both as HTTPS. A command that will not follow a redirection out of TLS says so.

**Cost.** Such a controller lists a peer as HTTPS even while that peer has no certificate.

**Test.** `test_a_standby_passes_on_a_mute_when_only_certificates_have_been_added`.
