# A fresh unmute was superseded on a connection that lay ready

**Seen.** An HTTPS client connected ahead of time. The crew muted, and unmuted on that connection within a second. The unmute was `superseded`.

**Found by.** An independent test.

**Cause.** [The handshake's fix](bug-handshake-hid-an-unmutes-age.md) counted all the time since the hello as the request's age, also that for which the connection was idle.

**Fix.** Only the handshake's own length counts.

**Test.** `test_an_unmute_on_a_connection_that_lay_ready_lifts_an_earlier_mute`.

**Cost.** None.
