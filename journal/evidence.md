# Evidence: every packet, in a few lines

**The problem.** The festival plays 1.8 million packets a second, and each must be accounted for. A line for each, at
83 bytes, is 150 MB/s. The budget is 2 GiB for an hour, which is 600 kB/s, and a stranger must be able to read it.

**Options.**

| | An hour of the festival | |
|---|---|---|
| a line for each packet | 530 GB, by arithmetic | |
| counters and a digest for each route | tiny | It cannot say which packet, so it cannot tell an owed gap from an excused one, nor compare gaps by position. Not built. |
| a binary format | perhaps a third of text | Needs a reader before anyone can look. Not built. |
| **text, with like packets joined in runs** | see below | A repeat, a hole or a shift ends a run, so nothing that a promise turns on is lost. |

The runs are made by the writer and not by the node, so a SIGKILL loses no open run.

**Measured**, on Stenholt with bad-night in the sim (668 lives, 1,740 routes, 186 million packets, 105 s): 81 MB, of
which `harmed` is 29, `played` 24, `clock` 21 and `status` 6. Most of the first two comes from injected loss, which
breaks runs. A whole hour as bad as that would be 2.8 GB, over the budget; clocks and statuses, which never stop, come
to 0.9 GB. An hour of the club, with a grandmaster dying every 45 s, is 44 MB.

`check` reads that festival run in 1.2 s and 41 MiB, and the club's hour in 0.4 s and 9 MiB. The memory does not grow
with the run's length: it holds six seconds of evidence, and the lists of faults and of requests. A request costs it
2.9 KiB: the club's hour with 17,860 of them takes 2.4 s and 61 MiB.

**Plain text did not meet the budget.** A real hour on eight machines left 2.3 GiB: each of them seals every file every
1.4 s, which ends every run. On one machine, 64 s of Stenholt with light faults is 24.5 MB, or 1.3 GiB an hour.

| Option | |
|---|---|
| fewer `clock` and `status` lines | They are 0.9 GB an hour, but `time` and `slew` are judged from them, so the checker would see less. Not built. |
| seal less often | A dead machine would take more evidence with it. Not built. |
| zstd | Python 3.11 cannot read it without a package, so neither could a stranger. Not built. |
| gzip, level 6 against level 1 (zlib, 16 kB pieces of a cold start) | 5.9 against 5.0 times smaller, at 43 against 64 MB/s |
| **gzip members, one for each write, at level 1** | 3.9 times smaller on those 64 s, and 3.8 on the club's hour. Pieces of 1.2 kB, such as a seal leaves, gave 4.0 where 16 kB gave 5.0. |

Nothing is left out, and a member's checksum shows damage that a count of lines would not. Runs of up to ten minutes stay
plain, since those are the ones that people grep and forge. libdeflate does the packing: it keeps no state between members, where
zlib's streams would cost the checker 40 KiB for each of 6,600 files.

**Stored state seemed to grow without end** in that hour (1.2 to 1.8 MB). It was logs that had not reached their ends:
476 edits do not fill a log of 10,000, nor 4 MiB of SQLite's journal. Reading every container in the controller found one
that really had no end, the door's memory of which replies it had written down. And a device's disk was rewritten only at
1 MiB, which is 600 MiB for a festival and days of seeming growth; it is now 64 KiB. The hour now has 18,000 edits, so that
it shows the ends and not only the slopes.

**The latency needed was the hard part.** It must be exact at the maximum, over owed packets only, but only the checker
knows what is owed, and by then the packets are in runs.

- *The slowest of each run.* One packet that a fault held for 50 ms, and that still played, spoils the run's maximum.
- *End a run whenever readiness leaves a band.* In the rig readiness scatters over milliseconds, so runs would be a few
  packets long.
- *Chosen.* The writer follows the conductor's records. While no fault can hold a packet for over 2 ms, whatever plays
  goes into a histogram. While one can, a packet slower than any its receiver has seen beyond doubt is singled out, for
  the checker to count or not. A test delays one leg by 2 ms and then by 2.3 ms with the other cut: the report says
  3.03 ms, and not 3.33.

**Wrong guesses.**

- Gaps were taken to be rare, and were written one by one. A receiver reports a long outage in pieces, 25 a second for
  each route, which a dead core would turn into 2 MB/s. They are joined now too.
- Thinning statuses to one in 900 ms left 1.75 s between them, because nodes repeat themselves every 875 ms.
- A silent stretch cannot show that one line has gone, so each file now ends with its count of lines. The tests that
  forge evidence seal it again, or every forgery would be caught for the wrong reason.
