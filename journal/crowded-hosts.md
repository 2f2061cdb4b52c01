# Machines whose hosts are crowded

**The problem.** 6,000 devices had failed four times running, and Stenholt's outside faults one time in three. We had
blamed the paths. [machines.md](machines.md) has the runs that are named here.

## What was happening

Run 38's report showed one inbound path a second late at 20 machines, each beside others that were sound, with
thousands of datagrams lost on it. That is [the detours' story](detours.md#sending-round-instead-of-fetching). With
that mended, 600 devices on 8 machines still failed two runs of three (39 to 41), so we logged each machine once a second.

| The busiest machine of run 41 | Calm | At its worst |
|---|---|---|
| stolen, of each core's time | 1% | 50 to 61% |
| the tunnel, which is one thread: running / waiting for a core | 18% / 4% | 19% / 31% |
| unread in the tunnel's sockets | nothing | 4.4 MB |
| MB/s in, of about 100 | 96 | 81 |

The hosts have other tenants. For 10 or 20 s, about one machine in ten loses half of every core, and we have seen 75%.
It still has cores idle. What it lacks is promptness: each wake waits milliseconds for the host. Three things of ours
turned that into broken promises.

## 1. Our nodes went before the tunnel

Each was pinned to one of six cores, in real time. Two runs of 16 s for each option, in turn, on the same 8 machines:

| Nodes | The tunnel's wait, median | Cores for a machine, median | 99% of a path's delay, at the most stolen |
|---|---|---|---|
| pinned to 6 cores, real time | 7.1% | 1.4 | 129 ms, with 12% stolen |
| pinned to 3 or 4, real time | 3.3% | 1.2 | 34 ms, with 26% |
| **anywhere, ordinary; the gateway in real time** | 3.0% | 1.3 | 14 ms, with 24% |
| the gateway ordinary too | 2.8% | 1.5 | 24 ms, with 46% |

The last column is one episode each, so it only points. We took the third, from 200 ms of latency up. The second is
cheaper, but leaves a node nowhere to go when its core is taken. Slower turns (runs 40, 41) saved a tenth of the cores, and no promise.

## 2. The clocks had no slack to match the latency

A latency of 2 s does nothing for a leader that is dead at 440 ms. Worse, a Sync that is read over 125 ms late is not
answered, so a path that *stays* that late loses its link in 0.7 s.

| Option | |
|---|---|
| A line of its own for timing | Not built. In run 40 a path that carried nothing else was 593 ms late too. |
| Hold media back, to keep the tunnel's queue short | Not built. A window costs throughput just when round trips are long. |
| **A declared grace on every timeout, lease and warrant** | Chosen. The promise allows 2 s, and we were using 0.4. |

All five grow alike, so the argument that two islands cannot both say locked is unchanged. With 400 ms added to one
machine for 3 s, the old build broke `election` and `status` (run 45), and 750 ms of grace broke neither (46, 47).
It costs: an election takes 1.2 s, the plant passes through holdover meanwhile, and a cold start takes a second more.
It does not stretch a lock beyond what `drift_ppb` allows, which is about 0.65 s without a measurement.

With `grace = "750ms"` added to each of the swarm's shows, 300 usual seeds held, and 1,499 of 1,500 harsh ones, with
elections of up to 1.53 s and no false bound. Seed 1102 broke `status`: a late founding and then a takeover took over 10 s.
So it is off unless asked for.

## 3. The gateway took one gulp in a turn

It read all that had come from the other machines, but at most 256 KiB from each cable, which is 7 ms of a trunk. It needs
only a quarter of a core, so we had never thought of it. With half of its time stolen its turns grow longer than that,
and its cables overflow however idle the machine is. Runs 43, 48, 49, 50 and 53 lost 0.1 to 0.9 million frames so. The
other network hid that in all but 53. That reading rests on those warnings and on the code: we did not time the turns. It now empties them,
and the worst in runs 56 to 67 was 1,568 frames.

## What is left

Run 56 failed at the busiest machine of one site, which lost 50 to 60% of its time for 13 s or more. Its tunnel kept up, and every line
into it lost pieces at once, the lightest too. So we think that its gateway fell behind and overflowed its socket of 32 MiB, which was a
quarter of the latency, and then had to ask for it all again.

The socket now holds a whole latency. With one launcher let run for 4 ms in each 30, for 3 s, the old socket dropped 1,877
datagrams and the new none (runs 68, 69). Neither had a gap, so that shows less than we wanted, and both broke `election` and `status`, being a
second behind. **A gateway that gets less than the quarter of a core that it needs still breaks the show.** A thread for each direction, and
reading timing before media, are the next things to build.

## Half a second to power up

The audit's F21. A switch on a machine that had just returned took its first turn 0.56 to 0.63 s after its power-up,
while a hundred processes touched their rings at once. They now do that as they stand by. The slowest node of a returning
machine has since taken 27 to 119 ms.

That mended only a node's first life, and the audit's F29 found the rest. A later life's process was started when its power came back,
which takes 10 ms of one of the few cores kept for such work, so the last of a zone's 103 began after 1.17 s. More of those cores would
come out of the stage, and only divide the wait. Instead the next process is now started as soon as the last has died, and stands by as the
first did. With all of Stenholt's amplifiers off for 4 s, in one run of each:

| | The last one's first record | Power to playing |
|---|---|---|
| started at power-up | 2.41 s | 2.61 s |
| standing by | 0.29 s | 0.53 s |

An outage that is too short to start them all in still leaves some of that wait.

## Wrong guesses

- That two machines' regular pauses, one after the other, made run 35's 210 ms. Watchers on every machine saw none over 92 ms.
- That late joins were to blame at 6,000. They have not recurred, but what failed at 600 needed none.
