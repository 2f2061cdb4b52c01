# Evidence from a real show

**The problem.** Native nodes left nothing that `corvane check` could read, so the part that a crew installs got no verdict.

## One checker or two

| Option | |
|---|---|
| Feed the rehearsal checker, with show time for true time | It excuses by recorded faults, and a real show records none. Every real cut would break `play`, and `time` would hold by construction. |
| **A small checker that accuses only on what is certain** | Chosen. It shares the records, the report and the page. |

A promise that is judged only in part is `untested`, with the reason. A fourth verdict was considered; outside scripts know three.

## Choices in the recording

- **Streams by SSRC and nodes by uid.** Each node numbers things by the show that it started with, and those differ.
- **Acknowledged tables, not edits.** Replaying edits needs every request since the first, and rotation takes those away. A table
  stands by itself, and covers recalls and applies too. The price is that the controller's own reading of a request is trusted.
- **Each segment repeats the routes in force**, so the newest can be judged alone.
- **A third thread for the disk.** The logbook's queue holds half a second, and a sync can take longer than that.
- **Orders are recorded** (`obeyed`). Without that, every `set-clock` was a broken `slew`.

## Measured

Six nodes on kernel bridges for a minute, on the wall clock of a busy machine, in packed bytes a second:

| Controller | Grandmasters | Receiver of 1 route | Sender of 32 streams | Receiver of 32 routes |
|---|---|---|---|---|
| 118 | 160, 230 | 345 | 366 | 1,135 |

So the 56 MiB that the default always keeps are about 14 hours for the last, and two days for one route. That machine stalled for over a second in
this run. 129,869 packets were missed, the same were reported, and the senders' records explained each as sent or skipped.

**False accusations** were looked for by giving this checker the hosts' records from swarm nights that hold against true time.
The first try accused 3 nights of 104, all under `gaps`, and all with a receiver that was frozen and then killed. The first guess was that
eight clock readings do not prove that a node ran, so its running time is now counted. That was not the cause: the simulator goes on reading a frozen
node's clock, which no real node does. With those readings taken out, it accused none of 264 nights: 119 plain, 40 with a blackout, 60 harsh with armed changes and 45 with edits.
Another 16 could not be converted, since a node had left no file. These nights have no controller's records, so they say nothing of `ack` and `keep`.

For those, the nodes' own folders from one `rehearse --native` of the club's changeover were judged: 28 nodes, 603 requests, and kills of the
controller and of devices. The full checker held `ack` and `keep`. This one compared 71 tables with what played, and accused none.
Both found the same largest clock step, 519 ns.
