# Evidence that an overload cannot fill

## The problem

On a host that withheld half of its time, Stenholt took 13.2 GiB for 3.9, and evidence went missing. In calm play the nodes' logs, their writers and the launcher took 1.2 to 1.4 cores.

A *sixth* is 117 of Stenholt's devices on eight cores, at 30 ms. *Half* means that a loop at priority 90 took each core for half of the time, in turns of about 20 ms. The host was busy with other work, and each figure is from one run.
A sixth under half grew from 0.9 to 4.8 GiB in 16 s, and 19 nodes lost records. Nearly all of it was one thing. A lane wrote 88 bytes for each packet into two rings, and their readers are ordinary threads, which full cores starve.
When a reader did run, it copied the whole backlog to a heap that never shrinks.

## The options

| Option | |
|---|---|
| Smaller queues | They bound the memory by losing the evidence |
| Readers in real time | They would take the time from the lanes, just when those lack it |
| A short code for a packet that follows the last | Reckoned at a fifth of the bytes, and the readers' work stays. Not built |
| **The lane joins its packets into runs** | Chosen. The files had such runs already, so the checker sees the same packets and tallies |

`evidence::PacketRuns` keeps one open run for each output and stream, and passes them on each 100 ms. A standby does so each 20.

- **A kill must lose nothing.** So in a rehearsal the runs lie in the probe's shared memory, and the launcher finishes them. The ring's position tells it whether the run that was on its way out got there.
- **Each packet's `ready` counts.** The lane keeps the histogram. The launcher tells it while slow packets are in doubt, and those still go singly.
- **Late packets all differ,** and were most of an overload's records. A run of them holds the first one's `ready` and the last's, and the launcher draws a straight line between. So the maximum is exact, and the rest are estimates.
- **Two lanes leave holes in each other's runs.** The condenser now waits for those to be filled. Where a standby played a third of the packets, 2,338 lines became 477.

## What each change gained

| Change | Without | With |
|---|---|---|
| Runs, with larger queues that are touched only as they fill, and a look at them each 250 ms for 80 | a sixth under half: 4.8 GiB, and records lost | 0.93 GiB, and none |
| The same, calm | 0.85 GiB; logs 0.125 cores, collector 0.107 | 0.62; 0.028 and 0.032 |
| The writer waits only after an urgent record, and uses no stream. The collector looks at a device each 100 ms | 454 wake-ups a second | 305. Time: **not shown**, at 0.032 against 0.028 and 0.026 |
| A stalled control thread gives the probe the readings that it missed | a club whose threads were stopped for seconds: evidence missing in four runs of four | in none of four, though those had no other fault |
| At most 50,000 incidents wait for the API's thread | Stenholt under half: the controller grew from 53 to 235 MiB | from 47 to 77, and 364,041 incidents were only counted. The show log keeps about 140,000 lines |
| A backlog stays in its ring until its turn | devices' heaps grew by 814 MiB, and the launcher's by 212 | 715 and 133. The plant's total was the same, since that run's port rings filled further |
| A node does not touch the room in its other threads' heaps | 9.3 MiB a device, since that room was added the same day | 4.9 |
| A disk gives back what compacting took | a club's devices grew by 18.2 MiB in 5,500 edits | 15.0, with the day's other changes |

**Wrong guess:** that the merger's million records were the memory, as it waited for a starved thread. It was the readers that starved.

## Stenholt

Under half for 20 s, in two runs: every gap was reported, `time`, `align` and `slew` held, no record was lost, and the gaps ended with the taking. One run held `status`. In the other, 46 locks lapsed for 0.2 device-seconds in all.
Both took 4.9 GiB, where the processes of the calm plant add up to about 3.4. **That is 1.45 times, and the aim of 1.1 is missed.**

| Growth, MiB | Is |
|---|---|
| 400 to 680 | the ports' rings, which are bounded |
| 715 | devices' heaps. It comes as the cores return, so it is probably 20 s of lines that wait for the writer. Not traced |
| 250 | the launcher |

None of it is given back. A third run, beside a full test suite, took 5.2 GiB and lacked evidence of boots that took 4 s.

In calm play the logs, writers and collector take 0.40 cores, of about 0.9. The rest of the launcher still takes 0.5, so **the whole is not halved**: 0.21 are the watchers of stalls, which wake each core every 4 ms, and most of the rest weighs the processes and moves threads.

## An hour with edits

The club ran `an-hour.toml` at ordinary priority and 100 ms, with the runs but without the last four changes. Other real-time plants starved it for seconds at a time, so `play`, `election` and `status` broke.
So did `gaps`, 18 times, with equal totals. The first five were during such a spell, and fit reports that came too late. `time`, `align`, `slew`, `rejoin`, `ack` and `keep` held, and 17,752 of 17,860 requests were acknowledged.

| Private memory, MiB, at minute | 0 | 10 | 20 | 30 | 40 | 50 | 58 |
|---|---|---|---|---|---|---|---|
| 25 devices | 94 | 108 | 115 | 122 | 128 | 140 | 144 |
| the controller | 6 | 18 | 25 | 34 | 37 | 42 | 44 |
| switches | 46 | 49 | 49 | 57 | 57 | 64 | 64 |
| the launcher | 9 | 11 | 11 | 13 | 13 | 13 | 13 |

**So memory is not flat.** The steps are stalls. The slope is about 2 KiB for each edit at its rack, and as much in the controller.
A heap profile of the simulator found no leak: about 0.5 KiB of each is the receipt, of which a rack keeps 4,224 and the controller a copy, and 0.6 is the log of 10,000 requests. [Retries need those](forgetting-requests.md).
The rest of a rack's share is in the heaps of control and of the disk, and was not traced. Stenholt would gain about 2% in such an hour. Receipts that are kept as bytes would take a fraction, and were not tried.

## Still for each packet

Routes with a backup source, the samples for `--listen`, and slow packets while a fault puts them in doubt.
