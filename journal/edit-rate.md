# The rate of edits

## The problem

With 50 clients on the installed Stenholt at 15 ms, the goal is 1,500 edits a second with no gap, and a p99 of 100 ms at 200 a second. We had [92, and 1,629 ms](cold-start.md#edits).
The guess was that wide receivers set the rate. [A trace](../experiments/edit-trace/README.md) of each request through every process showed otherwise: they get 2 to 4% of the edits, and theirs were no slower than the rest.
They had most gaps because they have most routes.

## Causes, and what each change gained

`bench/patch-bay.toml`, 79 devices at 15 ms, at 200 edits a second. Medians in ms, from one run each on a machine with other work.

| Stage | Before | With wakes, and the lane's word | With the edit's window too |
|---|---|---|---|
| HTTP, in and out | 0.7 | 0.5 | 0.6 |
| waiting for the controller's turn | 0.3 | 0.0 | 0.1 |
| planning | 0.1 | 0.1 | 0.1 |
| the store, twice | 5.0 | 2.8 | 2.9 |
| the cables, both ways | 2.1 | 2.0 | 1.9 |
| the table's step | 0.1 | 0.1 | 0.1 |
| joining the new stream | 4.2 | 4.2 | 2.1 |
| the switch takes hold | 4.6 | 4.5 | 1.9 |
| the proof on both legs | 5.6 | 3.7 | 3.1 |
| the receiver's disk | 2.5 | 2.1 | 1.0 |
| all, with the client | 27 | 22 | 15 |
| syncs of the receiver's disk, for each edit | 2.6 | 2.5 | 1.2 |

| Cause | Change |
|---|---|
| **The proof was a matter of luck.** It needs one leg to deliver between two deliveries of the other that are at most 4 ms apart. Control saw only each leg's last arrival, and a lane that rests for longer, or a control thread that is kept waiting, never showed two so close. On Stenholt at 30 ms the proof took 642 ms for one edit in ten | The lane notes since when each leg has delivered without such a pause |
| The controller polled its store and its API each millisecond, and a device its disk | Those threads wake it |
| Each of a switch's three steps waited for the lane's next turn | For 12 ms after a plain edit, control gives the first lane a turn each time that it looks |
| The table was saved and reported when the edit was taken, when the old route had gone, and with the proof | For those 12 ms, the saves and the status wait for the proof. To the protocol that is only a slow disk |
| Each step copied all outputs about nine times as protobuf messages, and encoded every page to see whether it had changed | Outputs are plain data, and only a page that differs is encoded. A step's allocations no longer grow from 32 outputs to 1,024 |
| Each report and status had the leader build a tree of the receiver's streams | The table counts them as its rows change |
| A status took time as the square of the routes, and each switch sent one | A search. A long run of edits earns one status for each 50 µs a route, unless a stream has been left, whose room the leader must learn of |
| Each line of the show log searched all devices for the time zone | Once for each survey |

## A scene for thousands

Each receiver keeps the list of a request's receivers. For 6,000 that was 24 KB each, on the cables and twice in the store, and other edits waited behind all three.
A list of over 1,000 is now runs of positions in the show, checked against its digest, as in [the set-aside work](../experiments/rates-discovery-and-speed/throughput.md#a-scene-for-thousands) but with no deflate.
Shorter lists stay as they were, so no plant that has run for real meets a new format.
To send waiting edits first would have needed no format, but would have left the store's commit of 144 MB.

## Tried, and not taken

| | |
|---|---|
| A device's log written over zeros, in place of appended | 0.10 ms a sync against 0.20, and a torn write would have looked like damage |
| Telling the keepers every 20 ms, in place of 2 | They would then hear after the acknowledgement |
| A longer journal for SQLite | The store must stay in proportion to what it holds |
