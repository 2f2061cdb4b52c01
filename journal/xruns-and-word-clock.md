# One break for an xrun, and no lookahead on word clock

**Problem.** With a dummy card at each end, a 5 ms stall of the player cost us up to 230 ms of bad sound, and JackTrip 1 to 5.
The old `bench/sound-cards` could not show it: both ends shared one server, and the meter counted frames, so lost time was invisible.

**Cause.** The bridge jumped to the time of the late callback. JACK's dummy card then runs one more period at once, so we were a period early.
The drift loop took 250 ms to notice, and jumped again. At 128 frames from port to port, the player read ahead of its packets for all that time.
The lanes also predicted the next period from the late one, and could rest through it.

## Where to jump

A period is only ever noticed late. So a period that is early proves a slip at once, and the earliest of several proves the rest (`native/slip_watch`).

| Option | Result |
|---|---|
| Jump at the late period, and again 250 ms later: what we had | two breaks, and often no sound between them |
| Jump one period short of the late one | One click on the dummy card, as JackTrip has. But a real card restarts at the late period, and would play a period late until the next jump. Not built: it only suits the benchmark |
| Wait for three periods that are all late | An input was stamped wrongly for five periods, and its break was up to 1,595 frames for a stall of 294 |
| **Believe the first period after an xrun, jump back if the next is early, and slide the last 240 µs** | chosen |

- A slide of 0.2% would have allowed 400 µs, but its corners were clicks of 1.2e-4 on a 997 Hz tone, over the tests' 1e-4. It is 0.1%.
- After a jump back, an input used to overwrite samples that one lane might have sent already. They now stay.
- After a jump back, the 24 samples that the resampler had read ahead were lost and not reported. They are now part of the outage.
- A jump no longer makes the drift loop quick again, since a card's rate does not change with an xrun.

`tests/native/card_stalls_test.cpp` has seeded stalls of three kinds of server. Its first version failed in all 18 cases before the change, with breaks of up to 12,209 frames for stalls of 101 to 155.
Its bound is the stall, two periods and the filter: a server that catches up takes time to do so, and only the next period shows whether a late one was in its place.
One run of `bench/sound-cards stalls --seconds 8`, side by side on a busy machine, in its calm part, with the player stalled:

| | Tenths broken, of 80 | Bad ms, in 8 stalls | Delay, p5 to p95, ms |
|---|---|---|---|
| before | 23 | 716 | 0.02 |
| after | 9 | 31 | 0.02 |
| JackTrip | 8 | 8 | 1.28 |
| PipeWire's RTP modules | 8 | 13 | 2.10 |

JackTrip's break is shorter because it does not go back into step: its delay changes at each stall.

## Word clock

A card on word clock was copied, but kept the resampler's 24 samples of lookahead at each end. It now has none.

| Question | Options | Choice |
|---|---|---|
| Before the card has kept step for 2 s | resample, or trust the option | Trust it. Otherwise a latency that is set for word clock has gaps after every start and xrun |
| How to reach the right sample after an xrun | a second jump; the long filter; a short one | A cubic, which looks two samples ahead. A jump is a second break, and the long filter does not fit the latency |
| When the card drifts | keep the cubic, or the long filter | The long filter, and the figures that admission and the log get grow by 22 samples. The cubic is 3.3 dB down at 16 kHz, which is no sound for a whole show |

We expected the fall-back to cost a jump. It does not: the resampler keeps its history in both modes, so it only reads further ahead.

The drift loops are up to two samples out while they find a crystal that is 100 ppm off, which would pass for a card that drifts.
So a card loses its trust only when the loops and a direct comparison with show time agree.
