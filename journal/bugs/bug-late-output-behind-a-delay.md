# A late output echoed for as long as its packets were slow by just its lateness

**Seen.** An amplifier sounded across a new founding, 51 ms late, and its media had been 52 ms slow ever since. It kept the old place, marked, and `align` broke.

**Found by.** A reviewer of the fix for T14.

**Cause.** Its packets were just like those of a sender that is still on the old time, which must be played.

**Fix.** A sender that has not known show time for 800 ms says so in every packet. A quorum allows only one show time. So if the receiver knows it too, and for 1.2 s
no packet has said otherwise, the packets are slow, and the output falls silent. Under other makers' clocks there is no such quorum, and it keeps its place as before.

**Test.** `ALateOutput.FallsSilentIfItsPacketsHaveBeenSlowByJustItsLatenessAllAlong` and `PlaysOnIfItsSenderIsStillOnTheOldTime`.
`Alarms.AnOutputThatCannotMoveToItsPlaceFailsTheShowAndIsNamed` had used the bug's own night, and now has a sender on the old time.

**Cost.** Up to 8 bytes in each packet of such a sender, as on a first night with no quorum. A sender of an earlier build never says it, and so is not played on the old time.

## It still echoed while either end had no quorum

**Seen.** The same echo lasted if the sender lost its timing on the new time, if the grandmasters were off, or if the amplifier had the new time from an island.

**Found by.** A reviewer of the fix above.

**Cause.** A packet said that its sender did not know show time, and not which time it last knew.

**Fix.** Times now have names. A reign that continues a time keeps 16 bits of the id under which it was founded, and 16 more tell the reign. A sender that is adrift says four bits of
the name in each packet, in bits that were spare. The output falls silent if for 1.2 s all of them match its own. The founding's bits are enough if its place is from another founding.
So it does if it has left that founding for a time with no quorum, and its sender has one.

**Test.** `ALateOutput.FallsSilentBehindSlowPacketsThoughNoQuorumVouchesForItsTimeOrItsSenders` and `ThatHasDriftedFallsSilentBehindSlowPacketsThoughNoGrandmasterIsLeft`.
`PlaysOnIfItsSenderIsStillOnTheOldTimeAndTheNewOneHasLostItsGrandmasters` holds the other side.

**Cost.** No message is longer. A reign's id has 47 random bits of its own, and had 63. Two foundings in 65,536 share a name, and then the echo lasts as before. So it does with a sender of an earlier build.

## It still echoed if it had drifted, and its sender had no timing

In one night the sender kept show time, and its packets grew slower by 4 ms. In the other the packets are prompt, and the sender's oscillator lost 4 ms. Sender and receiver see the same in both.
We had kept the sound, and so echoed in the first.

**Fix.** Silence is safe in both. Only the founding's bits of a name now count, so the output falls silent after 1.2 s unless its sender's time was founded apart. That deleted the rest of the comparison.
The same leader had never proved much: a nearer receiver can play a drifted sender in its right place while this one cannot.

**Test.** `ALateOutput.ThatHasDriftedFallsSilentThoughItsSenderHasNoTiming` has both nights.

**Cost.** In the second night the output is now silent, like every other on show time, until its sender has timing again. The gap is reported. The checker had owed that sound.
It now excuses it while the two ends are apart, and only for an output that is late by all the time that its packets have in hand.

## One whose own clock was poor fell silent

**Seen.** A quarter of all stamps were out by up to 33 ms. An output took its own clock's error for slow packets, and lost 229.

**Found by.** The swarm (`--harsh` 371360057).

**Fix.** It falls silent only if the distance is more than its own estimate may be out.

**Test.** `TwoTimes.OneWhoseOwnClockMayBeFurtherOutThanThatPlaysOn`. **Cost.** Behind so poor a path a real echo lasts, marked.
