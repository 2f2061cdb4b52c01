# The TLS handshake hid an unmute's age

**Seen.** A script's unmute reached a stalled controller by HTTPS, and lifted a mute that was given 1.5 s after it.

**Found by.** An independent test.

**Cause.** A request was dated by its last bytes, which a client can send only once the server has shaken hands.

**Fix.** The first request of a connection counts from the client's hello, if it follows the handshake within a second. A mute does not: a browser may connect before the crew acts, and a mute must never look older than it is. But a standby does not pass such a mute on.

**Test.** `test_an_unmute_that_waited_for_its_handshake_does_not_lift_a_later_mute`.

**Cost.** A mute that waited for a handshake can outlast an unmute that was given meanwhile.
