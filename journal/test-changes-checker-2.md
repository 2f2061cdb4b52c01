# A second reading of the checker's and the promise check's easings

Someone who wrote none of these changes planted violations of their own in real nights of the sim.

## `corvane check`

| Change | Planted | Verdict |
|---|---|---|
| `6875df6`: a cue falls due by its receiver's time | Cues 1 ms to 10 s early; and 0.7 and 3 s early with no controller left | All caught. Keep |
| `6875df6`: a grandmaster that is added again | It never takes over; a device names the dead one | Caught. Keep. A second leader within 10 s of the apply passes, by the old rule for settling |
| `6875df6`: an election and a dead machine's records | Only read | Keep. It excuses no more than the time without records |
| `2167a9d`: a removal that an old store could not know of | The removal of a file's route, on an old store | Caught. Keep |
| `2167a9d`: a silent cut on the kernel's bridges | A gap during a cut of one leg, and during a cut of control traffic alone | Caught. Keep |
| `2167a9d`: an `overrun` on a real show | The same report in the sim | Caught there. Keep, since nothing on a real show witnesses the card |
| `3b1e1b6`: each name by itself | Another receiver's name, another stream's, and a receiver's former name in a new request | All caught. Keep |
| `9e1a620`: a test plants its own status | Only read | As strict. The bound, the error and the window are the same |

## The promise check (`c6b17cb`)

| Change | Verdict |
|---|---|
| A `realigned` gap need not be silence | Right, but any false report with that cause passed. **Tightened:** the output must have moved in its stream |
| "Both locked" leaves out marked outputs | Keep. `align` says so too, and D17 and L10 still judge them |
| No lock behind a faulty path to the leader counts under L17 | Keep. `status` has that exception, and it is still listed as a breach |
| A listing may show a pending request that a lost store later refuses | Too wide: it also excused a route that was listed as `acknowledged`. **Tightened** |
| No gap is judged on an output once a guest was put there | Too wide: it lasted all night. **Tightened** to the time in which the route may be gone |

## The stricter limits of the sim

No false alarm came of 350 ms to start or 300 ms to relearn. Seed 1 of `quiet`, `headliner`, `bad-night`, `changeover` and `clock-wars` held on the club, the towers, the venue and
the in-ears. The exception is the in-ears' `bad-night`, whose 2 ms of skew exceeds their latency, and which fails at `49927d3` too. `bad-night`, `changeover` and `headliner` held on Stenholt, and on
the club in lockstep. Sixty harsh nights also held with 250 ms to start, and with 260 ms to relearn.

`--edits` 77500085 broke `gaps` at `aaf0725`, and its night has shifted since. Four applies in one instant took the stream from a patch that waited for its sample.
The patch was `superseded` and left its output with no route, as designed, but the checker still expected one. That looks like a false alarm, and is not mended.
