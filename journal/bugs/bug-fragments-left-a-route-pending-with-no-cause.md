# A foreign stream in fragments stayed pending with no cause

**Seen.** With no `a=ptime` in its SDP, the route only said that it was waiting for the stream.

**Found by.** An independent test.

**Cause.** A leg dropped fragments and long datagrams before any route could see them.

**Fix.** The leg passes on the RTP header alone, which the route refuses. Its reason then names another format, or packets that are longer than a frame.

**Cost.** None for a whole packet. The reason does not say which of the two it is.

**Test.** `test_a_foreign_stream_in_fragments_is_told_that_its_packets_are_too_long`.
