# An output echoed for minutes while it slewed, and the verdict was protected (T14, W13)

**Seen.** An amplifier sounded across a new founding of show time, with only its timing cut. After the repair it was 127 ms late for five minutes,
and `status` said PROTECTED. In W13 a sender returned 18 ms ahead, and two amplifiers on one switch were apart for 39 s.

**Cause.** An output that had sounded across two times slewed any distance at 465 ppm, and no report carried its lag.

**Fix.** It now moves once the other end has had its 400 ms to follow. An early output pauses, and repeats nothing. A late one pauses for 2 ms and skips the distance.
Both report a `realigned` gap. Distances are whole milliseconds, and even one took 2.15 s to slew, so the output's resampler is deleted. Clocks still only slew.
An output whose packets come too late for its right place keeps the old one. That raises the alarm `out-of-place`, and its route is failing.

**No design keeps both promises.** An output that is D late must play D more sound than its neighbour in the same time to catch up. To do that within 2 s it
must skip, or play fast by D in 2 s, which is 7.5% for 150 ms and breaks `slew`. Alignment is the product, so it skips.

**The checker.** `align` is stricter: a displaced output has 2 s, and no longer the time to slew. `play` allows such an output the distance and 2 ms, once.
Its two allowances for a slewing output are gone.

**Test.** `TwoTimes.ALateOneSkipsToItsPlaceAndReportsWhatItSkipped`, `TwoTimes.AnEarlyOutputThat...`, `Alarms.AnOutputThatCannotMoveToItsPlaceFailsTheShowAndIsNamed`, and in
`test_two_times.py` the late and early outputs' recordings, with planted gaps that are one packet too long.

**Cost.** The distance plus 2 ms of sound at a late output, and a pause of the distance at an early one. A new gap cause, a new alarm, and a new field in a route's statistics.

**Checked.** An independent reader played 900 nights with distances of 1 to 450 ms either way, latencies up to 500 ms, video, delays, two routes of one stream, edits amid the move,
and loss, skew, replays and freezes. The sound held. So it did in 120 more with `mute_when_unlocked`. Foreign streams were not tried. The checker had two faults, both mended: any gap soon after a move was excused, and the gaps
of a route that had just ended were booked to its successor. See [the review](../test-changes-checker.md).

**A late output whose packets are too slow for its place** echoed for as long as that delay lasted. It now falls silent after 1.2 s, if any packet has come
too early for its old place, which shows that the sender is not on the old time. Tests: `TwoTimes.ALateOneWhosePacketsAreTooSlowForItsPlaceFallsSilent` and
`OneWhoseSenderIsStillOnTheOldTimePlaysOn`. It costs that output's sound until the delay ends.

**A delay that had matched the distance ever since the times parted** left no packet early, and [was mended later](bug-late-output-behind-a-delay.md).
