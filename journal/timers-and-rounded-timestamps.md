# Feeds from senders that wake on a timer, or round their timestamps

**The problem.** A program that sends whole blocks whenever a timer wakes it has a lag like a sawtooth. `ArrivalFit` took each ramp for the sender's clock and each return for a step, so plain ffmpeg played up to 0.6% sharp.
ffmpeg also takes its timestamps from its input, which for Matroska is whole milliseconds, and the check of the format wanted them exact. And a sender that became slower was only ever seen as slips.

**The test first.** `tests/nodes/feed_senders_test.cpp` draws the rate, the burst, a timer near the burst or a fraction of it, rounding, jitter and skew, and listens to a sine through the real engine. A second test changes the sender's rate by up to 9%.

## The sawtooth

No timer spreads the lags by more than a burst. So while all the points fit in that corridor at the rate last proved, which is 48 kHz at first, the sender is taken to be within 200 ppm of it. A slope is believed once the corridor rules that out.

| Option | |
|---|---|
| Never believe a slope until it has crossed the corridor | A sound card of 50 ppm with bursts of 5 ms would be listed at 0 for 100 s. Not built. |
| The corridor for every sender | By reckoning, a slew of 500 ppm would be followed 2.4 s later. So a sender of single packets gets it only after its lag has stepped. |
| Follow each new trough | Seed 1 glided 14 ms at 1,300 ppm, 25 s after its start. **The delay now stays where it began,** up to a burst above the troughs. |
| Forget a wrong rate when the run ends | A sender 2% slow, whose timer is as long as its block, looks exact for a second at a time. It played again every 4 s. **The next run now starts from that rate.** |

A clock that becomes slower makes every window late, and late windows are kept from the fit. So the tracker also keeps every window's lag for a minute, through any steps, and takes a straight rise for a new rate.

The shared case's delay moved by over 100 ms, and now by 0.6. Of 360 seeds of each test, three missed the test's limits: 1,012 ppm of pitch for a second, 6 s of sound from a sender 2% slow, and a rate of 0.2% that was still listed as 0.03% after a minute.
The history was then made twice as long, for the last. The test's limits on the delay and the pitch were set while it was written, from these runs: a burst plus 1 or 2 ms, and 1,000 ppm.

**What an independent test then found.** Five slips of 5 ms in a second were taken for a slow clock, and silenced the feed. So did real PipeWire on a busy host, for half of the time.
A sender with xruns and a slow sender on a timer make the same staircase, so a rate now needs about eight even steps of a burst. A sender 2% slow, with bursts of 21 ms, therefore sounds for 10 s, and the test's limit now follows that rule.
Of 120 seeds with five slips, one still has a gap, of 0.5 s.

## The timestamps

`FeedNumbering` lays packets end to end once their errors have cancelled for 100 ms. Until then it is as strict as before, so a sender that is exact gives up nothing of the guard against noise.
After a loss the place is a guess. If the lost packet then comes by the other leg and overlaps, one sample is erased, so that the splice is a reported gap.
A wrong guess: that the rounded packets before the proof were harmless. They tilted the first fit by up to 1.4 ms, so the timing begins again.

**Cost.** A sender of bursts gets a buffer of twice its burst, where it had one and a half. It also started up to 4 s later if its first ramp was steep, [which was of no use](bugs/bug-feed-waited-on-a-ramp.md). The second lane does not cover a feed whose timestamps are rounded.
A sender that rounds, but shows no error for its first seconds, has one gap at its first. Each packet of a feed is hashed once, and each feed takes 256 kB more.
