# Lockstep

## The problem

`make test` failed in four runs of nine. Its rig tests ran on the wall clock at 100 ms, so each asked both "is the plant right?"
and "was this host punctual?". Some 500 lines tried to tell the two apart afterwards, from a witness's log
([stopped-machine](stopped-machine.md)), and every version of them was either too lax or still red. We had turned down
stopping rig time because its figures would flatter us. They would, so lockstep reports none.

## When does a node get its turn?

| Option | |
|---|---|
| Keep the wall clock's relay, and only replace the sleep | Not built. A relay needs every clock in phase. An island, or a clock that is still slewing, waits up to 1 ms at each hop, and 4 ms leaves 1 ms in all. The verdict would then be the timetable's and not the plant's. |
| Every node at every step | Not built: 6,000 turns in each millisecond of Stenholt. |
| **A node's own timer, or a frame's arrival, rounded up to a step** | Chosen. Stenholt takes 1,550 turns in each millisecond. The sender of a frame notes its arrival in the receiver's slot. |

The step is the latency that is left after the packet and the skew window, shared among the nodes on the longest path and
two more for queueing: 143 µs for the club, and 111 µs for Stenholt.

## What else had to wait

- **Datagrams.** Linux may hand a loopback datagram to its softirq thread, and deliver it after `send` has returned. So an empty
  socket proves nothing. Senders count, and a turn lasts until as many have been read or dropped.
- **Evidence.** Its rings hold 3 s of rig time, and the conductor learns from it who leads. Rig time waits when it is 100 ms ahead of the files.
- **The controller's alarms and NMOS activations** read the host's clock. They now read rig time.
- **Not the disks.** A sync takes real time while rig time goes on, so that the plant is still tested with a commit under way.
  That is why rig time never runs faster than the wall clock: a faster one would stretch every such wait.
  This proved to be a hole. On a busy host a few slow syncs in a row held up the first routes, and three different tests each failed once with `play` broken at the start.
  Now rig time runs a hundred times slower from 25 to 75 ms into a sync (`PacedDisk`). Blocking the turn instead would hang the plant beside a stuck disk, and hide a turn that waits for one.
  With every sync made to take 0.25 s, the club broke `play` before and started in 1.84 s. It now starts in 1.06 s at 0.15, 0.25 and 0.5 s alike.

The checker allowed a real process 50 ms to obey an order. In lockstep it allows 1 ms.

## Results

`pytest -m soak tests/blackbox/test_lockstep.py`, one run each on virtual machines of four cores that ran nothing else. Every promise held at 4 ms, with no avoidable gap.

| Wall time for | bad-night, 105 s | clock-wars, 330 s | changeover, 80 s |
|---|---|---|---|
| idle | 106 s | 339 s | 81 s |
| on two cores | 110 s | 338 s | 83 s |
| beside four busy loops | 142 s | 441 s | 109 s |
| stopped for 300 ms every 2.3 s | 128 s | 383 s | 101 s |
| 32 cores, at a load of 30 to 120 | 136 s | 462 s | 104 s |

Stenholt's bad night held at 4 ms on eight cores (seed 2541929816): 186,208,341 packets played, no avoidable gap, and 79,333 gaps that faults
made, all reported. Its short night, which `make test` plays, held on those eight cores as an ordinary user, and on the 32 at a load of 146.

## Scheduling

We expected priorities to matter on a busy machine. They hardly do, so lockstep asks for none, and runs the same for root
and for any user. One run each, beside compilers at a load of 60 to 120 on 32 cores, with start-up and the check included:

| | Club, 10 s: wall, processor | Stenholt, 2 s: wall, processor |
|---|---|---|
| ordinary | 19.5 s, 25 s | 43 s, 82 s |
| `nice -15` | 12.4 s, 21 s | 41 s, 83 s |
| a 100 µs scheduler slice | | 37 s, 89 s |
| `SCHED_FIFO` | 11.0 s, 30 s | 22 s, 174 s |
| confined to 4 cores, or Stenholt to 8 | 9.9 s, 13 s | 32 s, 80 s |
| `SCHED_FIFO` on one core | 7.8 s, 7.5 s | |

The club's runs were not held to the wall clock's pace, and their controller had crashed in a stale build. They show that the
club cannot go much faster than real time anyway: a third of its processor time is `sendmmsg`. `SCHED_FIFO` would halve Stenholt's
time, but on two cores it would starve etcd and the browser, whose deadlines are real.
