# Rehearsing the installed nodes on our switch

## The problem

Every figure at full size described the rig, which no crew installs. `rehearse --native` ran the installed nodes, but on kernel bridges, which cannot carry a festival on one machine and on which no clock locks.
With memory ports and `corvane switch` in the product, the laboratory needed a launcher, and the hardware that one machine lacks.

Unless a run says *quiet*, it was on a 32-core Xeon virtual machine that was also compiling, at load averages of 50 to 400. Those runs show shares and causes, and not latencies.
*A third* is Stenholt with one device in three, and all its consoles: 226 processes.

## One launcher for both networks

`NativePlant` runs the hosts. `SwitchedPlant` and `BridgedPlant` add the switches and cables. The collector reads only channels in shared memory, so the bridges' fault thread and tap now write there too.
`status` and `fault` moved out of the rig's launcher into `PlantRequests`, so all three worlds answer them.

**A host's cable is modelled in its switch, both ways.** The other choice was a transmitter in the host's probe, as in the rig. That would have put laboratory code on the host's send path, and the host would no longer have run what a rack runs.
The price: the launcher must give a restarted switch its hosts' faults again, and a harm reaches the host's file by way of the switch's channel.

## A crystal for three threads

Control and two lanes read the oscillator, and must agree to the nanosecond, while heat changes it.

| Option | Why not |
|---|---|
| A copy for each thread, from one seed | Heat would have to reach all three before any passed its start. A stalled thread misses that |
| Control extends it, and publishes | After a freeze a lane may run first, and needs seconds that control has not made |
| A lock on each reading | A lane would wait for a control thread that the host has stopped |
| **Samples every 67 ms, with straight lines between** | Chosen. A sample never changes. Only making one takes a lock, and control stays a sample ahead |

It stays within 2 ns of the rig's oscillator. Heat acts up to 0.2 s late, against 67 ms in the rig.

## The boot

The club held bad-night at the first try. Stenholt left no evidence for 5 s, and the checker allows 3. Six hundred racks have 600 processors, and here they share about 22.

| Change | By itself |
|---|---|
| Give racks the crew's 11 KB file, and not the 560 KB export | A device's boot: about 120 ms of processor time to 54 |
| Declare only the command that is named | 20 of 177 million instructions, by callgrind's shares |
| Admit the file once, not twice | 16 million, likewise |
| Size the log's queues for packets, not for samples, and let them grow. Drop two copies of the show, and write the evidence's header entry by entry | An amplifier with two lanes: 19.1 MiB to 8.8. Not measured apart; the queues were 6.4 of it |
| Let go of the show file once the node is assembled | The same amplifier: 8.9 MiB to 6.8 |
| Start each child at real-time priority, and make its files beforehand | The last start: 2.6 s to 0.2 on the busy machine |
| No sync for each key file | 5 s less to prepare |

**Wrong guess: boot at the lowest real-time priority throughout**, as the rig does. Switches then came up after 0.8 to 1.6 s, later than the devices. A node's ordinary threads starved among the booting ones, and switches waited for them, most likely on the folder's and the file system's locks.
With the files and folders made beforehand, the sockets in memory, and a device ordinary again once it has read its show, the switches are up at 0.35 s. Those three were not measured apart.

**A slow start bred a storm.** Each unconfirmed device got 1,370 pages of the keepers' records a second on each leg, and checked and decoded them all: 8 cores. That starved the threads that write disks, so no table was confirmed, and the pages went on.
A device now passes over a page that lacks its uid. In the next runs the control threads' peak was 3 to 4 cores.

## Cores

| Change | By itself |
|---|---|
| Pin each lane and its control thread to one core | Hosts at 30 ms: 18.8 cores to 16.4, one run each |
| The same addresses in every process | An amplifier's first lane, in a third at 10 ms: 1.70 and 1.73% of a core to 1.37%. One run, and old builds' runs lay 10% apart |
| The evidence's writer waits for records, and the log drains by how full it is | An amplifier's other threads: 47 wake-ups a second to 25 |

The *quiet* runs were on a 32-core AMD EPYC virtual machine: Stenholt for 16 s with no fault, one run each. All had one core for the launcher, and one process for each core of switches. In each only `play` broke, mostly in the cold start.

| Cores | Latency | Avoidable gaps | Cores: hosts / switches / launcher | Host stall, ms |
|---|---|---|---|---|
| 4 for each network, 23 for hosts | 30 ms | 42,287, none a missed deadline | 15.0 / 4.1 / 0.8 | 4 |
| 3 for each network, 25 for hosts | 30 ms | 408,018; 762,000 frames went round a queue | 15.0 / 3.7 / 0.8 | |
| **4 for each network, which hosts fill up** | 30 ms | **11** | 14.5 / 3.7 / 0.8 | 7 |
| the same, and devices boot as ordinary processes | 30 ms | 95,059, none a missed deadline | 14.6 / 3.8 / 0.8 | |
| the same, and control threads are ordinary too | 30 ms | in a cold start of 4.6 s, and again at 11.9 s | | 47 |
| 4 that hosts fill up, ordinary boot | 15 ms | 49,772, all through the run | 20.9 / 4.6 / 1.0 | 45 |
| 3 for each network, ordinary boot | 15 ms | 1.27 million | 22.5 / 4.1 / 1.0 | 47 |

The cold start varies so much that one run ranks these only loosely. Stalls of about 45 ms came where ordinary threads waited on a core that real-time threads had filled. That fits the kernel's server for ordinary threads, which takes 50 ms of each second.

The 11 gaps were at one device, just as it began. Its control thread had taken routes while its first lane was still touching memory as an ordinary thread, or so the code allowed. Memory is now touched first.

**Hosts on the switches' cores were a mistake at 30 ms.** On the quiet machine bad-night then missed deadlines only as red's core switch returned, and changeover at most scenes and restarts. There were two causes.

- A returning switch booted at its full priority, on a core with lanes, for 30 to 50 ms. It now boots below them. A short night showed the miss before, and not after.
- When all devices are spoken to at once, a switch wakes each of them, and its core goes from about 45% to 70% on the Xeon. On the slower EPYC that probably starved the hosts beside it, which was not shown directly. A switch now counts 1.4 times in the plan, so hosts share its core only when their own are fuller.

The plan first had a console at half its cost. With 1.6 µs a frame in place of 0.9, and less for each host, the hosts' cores at 10 ms went from 64–81% to 55–67%. The host was calmer in the second run, so only the narrower spread counts.

A controller's store waited as an ordinary thread among 600 booting devices, which on its own box it would not. Its threads now have the lowest nice value and every core. In the next run the tables came within 0.22 s of each other, against 0.34 to 0.67 s before. That is one run, and the controller had changed too.

At 10 ms the laboratory's own code is about 1.5 of 14 cores: the collector 0.4, the test signal 0.3, and no other function over 0.15. It was left alone.
Loading Highway's library takes 4 ms of each boot, as it measures a timer. That too was left.

| The club, quiet, at 4 ms; all held | Needed, ms: p50 / p99.99 / max | Cores: hosts / switches / launcher |
|---|---|---|
| on any of 32 cores | 1.29 / 2.16 / 2.72 | 2.30 / 0.97 / 1.56 |
| on any of 8 | 1.28 / 1.78 / 2.09 | 1.85 / 0.75 / 0.25 |
| **8, divided and pinned** | 1.26 / 1.72 / 2.02 | 1.29 / 0.71 / 0.18 |
| 16, divided and pinned | 1.26 / 1.82 / 1.99 | 1.51 / 0.83 / 0.34 |

The launcher's share was nearly all its stall watch, which wakes every core that the plant uses. It now wakes each fifth of the latency.
The checker was no bottleneck: 1.8 s of processor time for 15 s of Stenholt.

## What the rehearsal got wrong

- A scenario's `apply-show` gave the racks the file's written 4 ms, since they know of no rehearsal. It showed as scattered late packets after the apply, and looked like a busy host until the fake clock repeated it. `--native` had the same fault, hidden by tests that allow lateness.
- A device that thawed was taken to say `locked` again, for the microseconds between its lane's first record and its control thread's. Its outputs had lapsed, but its records had no lapse, as the rig's have. Control now writes one, dated when it fell due.
- A second run on kept disks gave the controller its first keys again, after an event had changed them.

One run with the same addresses ended within 3 s with most processes gone, at a time when the machine may have been refusing to fork. Its files were not kept, and seven more did not repeat it.
