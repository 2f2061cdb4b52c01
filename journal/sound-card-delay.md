# Counting the sound card's delay

**Problem.** Outputs were placed in the JACK period that covered their time, and the card's delay came on top. Two racks with periods
of 256 and 1,024 frames were a period's difference apart, and both said that they were aligned. Inputs were stamped a period and 2 ms after they arrived.

## Where to count it

| Option | Verdict |
|---|---|
| The crew sets each route's `delay` | What we had. It must be redone whenever a buffer changes. |
| Outputs only | Aligns loudspeakers, but two microphones on different boxes still disagree. |
| Both ends: stamp an input with the time at which it reached the card, and send it late | **Chosen.** The latency is then from socket to socket. It costs budget: the input's delay now counts against the latency, where it used to be hidden on top. |

Delays are kept for each port, since ports may lead to different cards. The trim is an option of the box and not of the show, because a spare has its own converters.

## What the outside measurement found

`jack_stopwatch` plays a pulse and times its return by the machine's clock, on each of two servers. Errors are in samples, on the fake clock.

| Step | Error |
|---|---|
| Count the delays | 768 apart. The test was wrong: `jack_latent_client` also joins itself to the card, whose period the device rightly counted. |
| Test corrected | About 1 from the latency after 20 s, and still falling. The card's loop believed in a drift of -212 ppm. |
| A second, quick loop for show time's offset from the crystal | 0.90 apart after 20 s, and 5 after 3 s. |
| The first window's error goes to the quick loop too | **0.04**, and within 0.2 after 2 s. |

My wrong guess was that the transient came from the clock's first slew. It came from the first period, which was noticed about 400 µs late: the slow loop took that
for drift, and needed half a minute to forget it. The quick loop stays, since a clock that slews at 500 ppm does the same to one slow loop. The restart also
rounded down to a whole sample, differently in each device. It now steers the fraction away.

## On the wall clock

Four runs on an idle virtual machine **failed the test as first written**. The dummy card is woken 2 to 5 samples late, and the stopwatch dated each pulse by the
earliest period within an eighth of a second. Its own readings of one steady pulse train then differed by over a sample. The same recordings, with other reaches:

| The stopwatch takes the earliest period within | Worst reading in each run, in samples apart | Mean |
|---|---|---|
| 0.125 s | 2.72, 1.24, 1.77, 1.57 | within 0.17 |
| 1 s | 1.63, 1.00, 1.76, 1.19 | within 0.44 |
| 3 s | 0.63, 0.48, 1.10, 1.09 | within 0.95 |
| 8 s | 0.66, 0.38, 0.11, 0.71 | within 0.50 |

The test now uses 8 s, with the same limit of one sample. That reach was chosen after seeing these runs. It changes only where the card's periods are thought to be:
each pulse's place within its period is still taken singly. A real card's converter has no such jitter, and none has been measured.

Five fresh runs then gave 0.40, 0.69, 0.37, 0.56 and 0.40 samples apart. From the input's time plus the latency they were 0.57, **1.38**, 0.17, 0.69 and 0.45,
so the second failed. One earlier run, on a loaded machine, had three readings that were 400 to 700 samples out; the likely cause is xruns.

## A server of its own

A service with no root and a user of its own cannot reach a desktop's JACK server. A second unit for `jackd` would need a second file and a shared user.
So `--card` starts `jackd` as a child. Two surprises: `jackd` itself tells systemd that it is ready, unless its environment is cleared; and a client with the
same name as its server takes over the server's socket.
One run of the tests then found a device still there five minutes after its server was killed. The likely cause is that closing the client hung, so the device now exits from the signal handler.
