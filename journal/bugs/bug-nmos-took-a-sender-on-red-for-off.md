# NMOS answered 200 for a foreign sender that reached only red

**Seen.** With the sender's blue cable out, 12 of 12 activations were a success.

**Found by.** An independent test.

**Cause.** [A foreign sender that is off](bug-nmos-succeeded-on-one-network.md) is excused. It was told by the receiver's counts of packets, which had nothing of a new route when the answer was due.

**Fix.** It is told by whether the receiver says that the stream is arriving, which it reports as it switches. A sender of the wrong format is not off either.

**Test.** `test_an_activation_is_no_success_while_a_foreign_sender_reaches_only_red`.

**Cost.** The answer takes 4.7 s, since blue may yet come.
