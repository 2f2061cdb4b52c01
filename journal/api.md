# An API that never holds up the controller

## The problem

The controller is one thread that must answer devices within milliseconds. Its clients are slow, many or hostile, and
the crew wants one edit acknowledged within 50 ms at p99, and a scene of 400 within 1 s.

## Threads

The server has its own thread, and does all parsing and all JSON there. It leaves questions in a queue, and the
controller answers them for half a millisecond of each turn, by copying. Not built: a lock round the controller, which a
descheduled server thread would hold; and a snapshot published at each turn, which costs most when nobody is looking.

The controller runs at ordinary priority, and away from the devices' cores where there are any to spare. At a device's priority, a big scene would hold up the devices
that share its core.

`bench/routes`: 62 processes on four cores of a busy machine, at 100 ms of latency, a fresh seed each. Every reply is
checked, and so is the run's evidence.

| | One edit: p50 / p99 / max | 400 edits on one sample |
|---|---|---|
| SQLite | 22.0 / 33.6 / 50 ms, and 23.5 / 34.0 / 112 ms | 240 to 265 ms |
| etcd, its three members on the same cores | 26.0 / 40.3 / 85 ms, and 24.2 / 35.9 / 51 ms | 253 to 272 ms |
| SQLite, with five clients fetching the status without pause | 29.8 / 48.7 / 116 ms | 239 to 277 ms |
| SQLite, on the club | 21.3 / 31.7 / 40 ms | it has too few outputs |

A scene's time is nearly all the 200 ms by which the controller cues it ahead. An edit's is the rig's ticks:

| Hosts / switches / controller wake every | p50 / p99 |
|---|---|
| 2 / 1 / 2 ms, as the rig chooses at this latency | 22.5 / 33.4 ms |
| 2 / 1 / 0.5 ms | 21.1 / 30.4 ms |
| 1 / 0.25 / 1 ms, as it chooses at a low one | 14.1 / 22.9 ms |

**A wrong guess** was that the controller's own tick mattered, since an edit waits for it four times. It was not kept.

The very first run, which kept no evidence, had one edit of 216 ms and 1,134 packets of gaps. That looks like one stall
of the whole plant, but the watcher saw only 32 ms.

## Addresses

A controller that restarts must be where it was, and two rigs must not collide. The launcher could own the listening
socket, as it owns the cables. But then a dead controller would seem to accept connections, and a client would wait out
a timeout instead of turning to the other. So the launcher binds the port and never listens.

## Redirect or forward

A standby redirects. Forwarding would spare clients a step, but it needs trust between controllers, and a client must
know several addresses anyway for the day when the one that it knows is dead.

## Later: a viewer could hold up an operator

Reads and changes shared one queue to the controller, and a request stayed in it after its client had gone. A viewer who flooded
the log endpoint delayed a patch by a minute.

A second queue to the controller would not have been enough. The costly part of a read is making its JSON, on the server's one thread, and
some reads never reach the controller. So reads now wait before the router (`api/read_queue.hpp`). One is served at a time, callers take
turns, and after each the queue rests for as long as the read took.

`bench/flood`, with 3,000 entries in the log and 600 connections, one run each on a busy machine:

| | Patches in 10 s | Median | Worst |
|---|---|---|---|
| one queue | 4 | 2.6 s | timed out at 15 s |
| reads one at a time | 332 | 28 ms | 76 ms |

Two holes were Beast's defaults. It buffers a chunk's header without limit. And it takes `Transfer-Encoding: chunked, x` to mean no body, so
that the body was read as the next request. Both are refused now.
