# A leg that came late was refused for 200 ms or more, while the other lost bursts

**Seen.** `--edits` 88600047: 734 packets were owed, and reported as `wrong-stream` gaps.

**Found by.** The swarm.

**Cause.** A second leg's source is played once one of its packets equals the other leg's copy. Eight packets of each leg are kept to compare, for 200 ms.
If the other leg had lost just those, nothing was compared until they expired.

**Fix.** While a source is on trial, half of the eight follow the newest packets.

That night still lost the packets of the one burst in which the leg came. To play any source with the stream's SSRC then was tried, and fails the test below: a second box under the sender's name
has the same headers. They are played now that [a sender's port ties its legs](bug-late-leg-was-refused.md): `TheSwarmFound.ALegThatComesInTheOthersBurstIsPlayed`.

**Test.** `ALegThatComesLate.IsTakenWithTheFirstPacketThatBothBringThoughTheOtherLostABurst`.

**Cost.** A digest of each packet while a source is on trial.
