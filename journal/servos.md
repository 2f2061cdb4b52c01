# Which servo

## The problem

Each link turns noisy offsets into an offset and a rate. Averaging for long is quiet, but lags when an oscillator warms.
We built linuxptp's PI loop, with its gains, and a Kalman filter that lets go when its errors keep to one side.

## The experiment

`bench/clocks`, in the sim with `phy` stamps of ±20 ns. The widest pair of devices in ns, locked or not, from 20 to 60 s.
In the heat runs six amplifiers and three switches warm for 10 s and cool again. Median of ten fresh seeds, and the worst
in brackets. 95% locked is all but the cold start. No bound fell short in any run.

Club:

|  | Calm | Heat, 30 ppb/s | Heat, 250 ppb/s | Cold start, s | Locked, at 250 ppb/s |
|---|---|---|---|---|---|
| Kalman | 22 (25) | 97 (107) | 145 (191) | 2.7 (2.8) | 95% |
| PI | 28 (31) | 79 (88) | 310 (355) | 2.8 (3.1) | 65% |
| Kalman, transparent switches | 25 (29) | 139 (165) | 202 (226) | 2.7 (2.8) | 95% |

Towers:

|  | Calm | Heat, 30 ppb/s | Heat, 250 ppb/s | Cold start, s | Locked, at 250 ppb/s |
|---|---|---|---|---|---|
| Kalman | 34 (37) | 111 (137) | 131 (177) | 2.7 (2.8) | 95% |
| PI | 46 (52) | 87 (106) | 347 (361) | 3.6 (9.9) | 61% |
| Kalman, transparent switches | 39 (43) | 212 (223) | 311 (346) | 2.7 (2.8) | 95% |

## The choice

Kalman. It is a quarter quieter when calm, and under fierce heat it keeps its lock where PI loses it for a third of the run.

**PI is better in mild heat**, by about 20 ns, which we had not expected. The Kalman filter is still averaging while a slow
ramp is too small to notice, and PI's fixed gain is already following it. We accept that: 137 ns at worst is far inside
the promise, and a lost lock is not.

We did not build steering at each hop, as it is another protocol and not another servo: a neighbour would have to stamp
by its steered clock. linuxptp stands in for it in [passing-time-down.md](passing-time-down.md).

## PI is removed

It needed five fixes to keep it honest, ran a Kalman filter beside itself as a check, and [still flickered](bugs/bug-pi-servo-lock-flickers.md) after a cold start.
It is now in [experiments/pi-servo](../experiments/pi-servo/README.md). A link holds its filter by value, with no virtual call.

A show still stores the word `pi`, so that an old file keeps its digest and its plant. The word only raises a warning, in `plan`, at a rehearsal's start and in `status`.
An apply that drops it restarts no clock.
