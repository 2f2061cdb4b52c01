# Trunks ignored the show's dscp

**Seen.** A trunk's own datagrams always had the default marks.

**Found by.** A review.

**Cause.** They were constants of the socket.

**Fix.** They are the show's marks for timing and for audio.

**Test.** `UdpSocket.MarksItsDatagramsAsTheShowSays`.

**Cost.** One more option on each send.
