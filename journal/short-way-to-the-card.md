# A short way to the sound card

**Problem.** From JACK port to JACK port at a period of 64 frames we took 6.5 ms, and playing 64 channels took 59 to 68% of a core.
JackTrip took 2.7 ms and 17%. `bench/sound-cards` measures both. The wall-clock figures here are single short runs on a machine whose
load was 50 to 170 on 32 cores, so only the counts of instructions and samples are exact.

## The roofline

**Delay.** A callback must fill a whole period from what has arrived, so port to port is at least one period. Each resampler adds its
lookahead, and a packet must be full before it goes. With 24 samples at each end and 6 in a packet that is 118 samples, or 2.46 ms.
We ran at 128, or 2.67 ms, which leaves 0.2 ms for two wake-ups and the network if the cards' periods fall at their worst.
Through a desk at period 16 the floor is two such hops, a period inside the desk and one for each card: 188 samples, or 3.9 ms.

JackTrip has no resampler. In the benchmark both its ends share one server, so it can run at one period, and an xrun costs it nothing.
Two real cards would drift apart. We lose a tenth or two at each xrun, since the card has lost time and must jump back into step.

**Cost.** 64 channels of 48 taps are 147 million multiplications a second. With four in a register and two loads a cycle, that is
about 1% of a core. The callback takes 2%. All the rest is waking, packets and tags.

## The resampler

We meant to take one from a library. `experiments/resamplers` tries Debian's permissive ones on 64 channels:

| | Core | Lookahead, samples | Noise at 20 kHz | Level at 20 kHz |
|---|---|---|---|---|
| libsamplerate, medium, one for each channel: what we had | 61% | 46 | -123 dB | 0.00 dB |
| the same, one for all channels | 16% | 46 | -123 dB | 0.00 dB |
| libsamplerate, fastest | 6% | 19 | -102 dB | -6.3 dB |
| soxr, variable rate | 10% | 240 | -107 dB | 0.00 dB |
| speexdsp, quality 3 | 11% | 23 | -81 dB | -0.4 dB |
| speexdsp, quality 5 | 17% | 39 | -105 dB | 0.00 dB |
| **ours, chosen** | 2% | 24 | under -118 dB, with level and phase counted as noise | |

Only libsamplerate keeps the quality, and it puts the floor at 3.4 ms and uses up the whole budget of CPU. Ours is half as long because its
filter falls from 20 to 28 kHz, where the library's ends at 24. The price: sound above 20 kHz leaves an alias, also above 20 kHz
(-52 dB at 21 kHz). 32 and 40 taps reached only -88 and -108 dB at 20 kHz.

A card on word clock is copied, once the drift loops have seen it keep step for 2 s. It keeps the lookahead, so that falling back to
resampling costs no sample and what admission was told stays true. Giving that up would save 1 ms from port to port.

## Each change by itself

| Change | Before | After |
|---|---|---|
| One resampler: instructions in a callback of 64 outputs, by callgrind | 13.3 M | 0.58 M |
| the same for 64 inputs | 13.3 M | 0.59 M |
| Silence is not filtered: 64 idle outputs | 0.58 M | 0.23 M |
| One resampler: the whole device, playing 64 channels in 125 µs packets | 92% | 34% |
| Sending when the callback ends: the shortest port to port that mostly held | 6.0 ms | 2.67 ms |
| the same: the sender's core, and the player's | 51%, 34% | 34%, 24% |
| Resting from a burst's first packet: the player, which also gained a second lane meanwhile | 24% | 17% |

JackTrip beside these played with 19 to 22%, and zita-njbridge with 13 to 15%. At 2.67 ms we broke 8 tenths of a second in 100, with 4 xruns,
and JackTrip broke 1 at 1.33 ms. From microphone to in-ears, 0.1.0 took 13.3 ms. We now take 4.83 ms at period 16, but that machine's
server had 64 xruns in 5 s, and 21 tenths in 50 were broken.

- **Wrong guess:** that outputs waited a period and 2 ms too. They only said so. A packet has always been written to the card's ring
  when it arrived, so that end gained only the shorter filter, and a true figure for admission.
- Only 2 ms of a period is sent at once, and the rest is paced, so a long period cannot overflow a switch.
  Admission does not count that burst in other streams' queueing.
- The fake clock ticks in milliseconds, so it cannot run a period of 64. The test of the short way uses 1,024.

## On a machine of its own

The breaks did not go with the load: the dummy servers still had xruns. These are the trials that
[the benchmarks](earlier-benchmarks.md#sound-cards) leave out. The first four ran in the rounds of `b69649774443`, and the rest in 0.1.0's, when the host was calmer.

| Trial | Delay, ms | Tenths broken, of 100 | Xruns |
|---|---|---|---|
| ports, 160 frames | 3.33 | 20, 53, 85 | 9, 82, 453 |
| ports, 192 frames | 4.00 | 13, 37, 83 | 8, 71, 453 |
| in-ears, period 16 | 4.83 | 67, 91, 67 | 194, 924, 784 |
| the same | 6.34 | 54, 84, 69 | 184, 851, 919 |
| 0.1.0, 312 frames | 6.50 | 29, 1, 8 | 33, 0, 5 |
| 0.1.0, 384 frames | 8.00 | 20, 5, 7 | 26, 3, 7 |
| JackTrip, a queue of 2 | 2.67 | 1, 0, 0 | 23, 4, 7 |
| JackTrip, a queue of 3 | 2.67, 4.00, 2.67 | 0, 0, 0 | 21, 0, 6 |
| zita-njbridge, a buffer of 1 ms | none, none, 2.18 | 100, 100, 65 | 21, 0, 0 |
| zita-njbridge, 64 channels: 19% of a core to play, and 21 to 25% to send | 8.49, 9.01, 5.50 | 31, 0, 57 | 25, 1, 4 |

Our breaks follow the xruns far more than the delay, which suggests that the margin is not their cause. No trial of the newer build was free of
xruns, so these runs cannot say whether 2.67 ms holds on a card that has none.

## Drivers

`--card` used to start `jackd`. Driving ALSA saves a process and two switches of thread in each period; with no card here, that is not measured.
A card that goes is now opened again, in place of ending the device, whose pictures and files play on.

Joining a returned program's port as soon as it appeared stalled `jackd` in 4 runs of 16: it accepts a connection to a client that is
still being activated, and then waits for that client. We now wait eight periods, and 16 of 16 passed.

## An independent check (model-labelled)

The code was read for races, and each suspicion was made into a test, which failed before its mend.

| Found | Mend |
|---|---|
| The first lane and the card stalled together for 300 ms. 310 ms were silent and 187 were reported, since the standby had claimed packets that the first lane had yet to read. | An outage takes those claims back too. |
| A card that returned after a multiple of 23.3 minutes played what was left in its rings, at full level. A ring's laps repeat then. | The rings are emptied while it is away. |
| A card's thread that stalled between two inputs let packets go with one channel silent, and no gap. | They are left out. |
| A period that ALSA refused was counted as played. | An outage begins after the last period that the card took. |
| With `--connect`, a server that returned with fewer outputs left the rest silent, with no warning or gap. | Its outputs are counted again. |
| `--word-clock` on a card that never kept step said nothing. | A warning after a minute. |

Two smaller ones are in the README's known issues.

**What held.** A server that returned at 44.1 or 96 kHz carried a clean tone. A program that took 1.5 s to activate its ports was joined again in 52 runs of 52.
A free crystal that is 1 ppm out passes for word clock, wanders by two samples every 42 s, and is named each time.
The tests of cards and lanes passed in 16 rounds of 16: six before these mends at a load of 100 to 200 on 32 cores, then nine with their processes stopped at random for up to 2.5 s, and one on two cores.

**Only read:** the systemd unit, the package's dependencies, and `--card` at any rate but 48 kHz.

**The changed tests.** Those of JACK and the services are as strict as before.
The test of an ended route's gaps, in `test_two_times.py`, was not: it passed with the checker's rule taken out. It now moves those reports after the move in the evidence, and fails without the rule.
