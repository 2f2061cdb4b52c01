# What the fixes after `f7a7247f` cost

Each bug's page has its own cost. These were measured for all of them together, so no one fix has a figure of its own.

`bench/sending streams:100 heard:64 small --seconds 5`, on an otherwise idle virtual machine of 32 cores. `f7a7247f` alternated three times with `7b93e94c`. Each figure is the share of one core, run by run.

| Trial | Before | After |
|---|---|---|
| Sending 100 streams | 56.4, 64.0, 67.0% | 62.7, 63.8, **79.0**% |
| Sending 64 that are heard | 39.3, 43.6, 46.9% | 40.2, 41.2, 46.8% |
| Receiving those 64 | 36.9, 39.7, 38.5% | 32.4, 37.2, 40.8% |
| A small amplifier, playing | 3.2, 3.4, 4.4% | 3.8, 4.0, **4.9**% |

No run had a gap or a wrong sample. Every median lies within the old range, but the small amplifier took about 0.6 points more in each of the three pairs. That is not traced.
Cards, takes and programs were not timed.

**Memory.** Rings and queues now hold a whole latency. In one run each, a receiver of 20 mono streams at 2 s with `--listen` took 545 MiB, against 92. With two lanes it took 1,043 MiB, against 135.

**Kept, though they cost availability.** With a rack off, a controller that has been cut off gives no confirmed backup until that rack is back, since another may have patched it.
A scheduled NMOS activation takes its room on the links early while a standby has its own store, so a live patch can be refused. Losing the activation was worse.

**The swarm.** With `--edits --ranges --backups --armed --outputs --restores`, 500 fresh nights from 903000000 failed 19 times on `f7a7247f`, and 10 times on `4d4c9efa`. Each build had its own checker.
At `6e738dea`, 45 of about 3,100 from 901000000 failed, before we stopped that run.

**A very large apply.** Patching by output made an edit wait 1.9 to 2.4 s beside an apply that adds 6,000 devices of 1,024 outputs, against 1.4 s. A receiver with no routes in either file is now passed over. In one run each, the edit then waited 0.9 s, and 1.1 s on `f7a7247f`.

## With the safer defaults, the withheld table and the later rise of levels

The same trials, with `f7a7247f` alternating three times with `ba2a9b69`.

| Trial | Before | After |
|---|---|---|
| Sending 100 streams | 56.5, 60.8, 62.5% | 61.9, 62.1, 59.8% |
| Sending 64 that are heard | 35.8, 39.2, 38.3% | 39.0, **50.8**, 42.1% |
| Receiving those 64 | 31.7, 36.4, 39.6% | 33.9, **40.3**, 39.6% |
| A small amplifier, playing | 4.0, 3.9, 4.1% | 3.2, 4.0, 3.7% |

No run had a gap or a wrong sample. Sending the 64 took more in every pair, by 3 to 12 points, which is not traced. The small amplifier's extra share did not show again.

## With neighbours' notices, missing inputs and whole meters

The same trials, with `f7a7247f` alternating three times with `6ffae2d2`.

| Trial | Before | After |
|---|---|---|
| Sending 100 streams | 58.2, 76.8, 61.8% | 62.7, 67.6, 70.0% |
| Sending 64 that are heard | 38.8, 39.6, 44.9% | **49.4**, 39.2, 39.6% |
| Receiving those 64 | 31.8, 40.9, 38.5% | **43.7**, 40.8, 36.2% |
| Their gaps | 62, 0, 0 | **213**, 0, 0 |
| A small amplifier, playing | 4.5, 4.1, 4.1% | **5.1**, 4.3, 3.8% |

No sample was wrong. Every median lies within the old range. The gaps of the first pair are not traced.

## With the last fixes to reverts and foreign legs

The same trials, with `f7a7247f` alternating three times with `0833d247`.

| Trial | Before | After |
|---|---|---|
| Sending 100 streams | 55.9, 66.3, 66.7% | 60.1, 68.5, **81.1**% |
| Sending 64 that are heard | 42.9, 44.8, 47.4% | 40.5, **48.4**, 45.5% |
| Receiving those 64 | 31.0, 36.7, 40.6% | 36.2, 39.0, 40.2% |
| A small amplifier, playing | 3.6, 4.2, 4.6% | 4.0, 4.4, 3.5% |

No run had a gap or a wrong sample. Sending 100 took more in every pair, by 2 to 14 points, which is not traced.
