# A leg that came late was refused for 200 ms or more, while the other lost bursts

**Seen.** `--edits` 88600047: 734 packets were owed, and reported as `wrong-stream` gaps.

**Found by.** The swarm.

**Cause.** A second leg's source is played once one of its packets equals the other leg's copy. Eight packets of each leg are kept to compare, for 200 ms.
If the other leg had lost just those, nothing was compared until they expired.

**Fix.** While a source is on trial, half of the eight follow the newest packets.

**Open.** That night still loses 49 packets: those of the one burst in which the leg comes, since until that ends there is nothing to compare. To play them would be to trust
a source that may be a second sender. The seed is in `rare-nights-lose-sound-or-lock`.

Tried since: to play a source with the stream's SSRC at once, if its leg has never had one and the other has been silent for 3 ms. The test below then fails, and rightly. A second box
under the sender's name has the same SSRC, stamps and sequence numbers, so up to that moment its night and the honest one bring the receiver the same headers, and it would sound for up to 100 ms.
Only a sender that names its other address in its packets could tell them apart, and that changes every packet. A show that fixes its senders' addresses does not have this gap.

**Test.** `ALegThatComesLate.IsTakenWithTheFirstPacketThatBothBringThoughTheOtherLostABurst`.

**Cost.** A digest of each packet while a source is on trial.
