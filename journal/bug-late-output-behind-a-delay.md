# A late output echoed for as long as its packets were slow by just its lateness

**Seen.** An amplifier sounded across a new founding, 51 ms late, and its media had been 52 ms slow ever since. It kept the old place, marked, and `align` broke.

**Found by.** A reviewer of the fix for T14.

**Cause.** Its packets were just like those of a sender that is still on the old time, which must be played.

**Fix.** A sender that has not known show time for 800 ms says so in every packet. A quorum allows only one show time. So if the receiver knows it too, and for 1.2 s
no packet has said otherwise, the packets are slow, and the output falls silent. Under other makers' clocks there is no such quorum, and it keeps its place as before.

**Test.** `ALateOutput.FallsSilentIfItsPacketsHaveBeenSlowByJustItsLatenessAllAlong` and `PlaysOnIfItsSenderIsStillOnTheOldTime`.
`Alarms.AnOutputThatCannotMoveToItsPlaceFailsTheShowAndIsNamed` had used the bug's own night, and now has a sender on the old time.

**Cost.** Up to 8 bytes in each packet of such a sender, as on a first night with no quorum. A sender of an earlier build never says it, and so is not played on the old time.

**Open** (`late-output-echoes-while-adrift`). A tester of this fix found that the echo lasts if the sender loses its timing on the new time, or the grandmasters are off.
The packet says that its sender does not know show time, and not which time it last knew. Saying that has not been tried.

## One whose own clock was poor fell silent

**Seen.** A quarter of all stamps were out by up to 33 ms. An output took its own clock's error for slow packets, and lost 229.

**Found by.** The swarm (`--harsh` 371360057).

**Fix.** It falls silent only if the distance is more than its own estimate may be out.

**Test.** `TwoTimes.OneWhoseOwnClockMayBeFurtherOutThanThatPlaysOn`. **Cost.** Behind so poor a path a real echo lasts, marked.
