# The rate of edits

## The problem

With 50 clients on the installed Stenholt at 15 ms, the goal is 1,500 edits a second with no gap, and a p99 of 100 ms at 200 a second. We had [92, and 1,629 ms](cold-start.md#edits).
The guess was that wide receivers set the rate. [A trace](../experiments/edit-trace/README.md) of each request through every process showed otherwise: they get 2 to 4% of the edits, and theirs were no slower than the rest.
They had most gaps because they have most routes.

## The result

**The goal is missed on Stenholt.** One traced run of each, on a quiet 32-core host, with 50 clients. No answer was wrong. The build was from before [the last work on the tail](installed-tail.md).

| | Paced: p50, p99 in ms | Flat out, a second | Packets of gaps, in each |
|---|---|---|---|
| The patch bay, 79 nodes, 15 ms | 15, 29 | 1,247 | 0, 0 |
| The same, with every edit on its 448-output desk | 16, 29 | 837 | 0, 0 |
| Stenholt, 30 ms | 70, 836 | 569 | 53,567 and 92,025 |
| Stenholt, 20 ms | 101, 22,445, at only 54 a second | 300 | 477,956 and 114,745 |
| Stenholt, 15 ms | a request got no answer, which ended the run | | |

## Where the time goes, and the limit

Medians in ms, from those runs. The limits are estimates.

| Stage | Limit | Counted as | Patch bay, paced | Flat out | Stenholt at 30 ms, flat out |
|---|---|---|---|---|---|
| client and HTTP | 0.2 | one round trip on loopback, with JSON | 0.8 | 6.2 | 7.7 |
| the controller's turn, and planning | 0.1 | one step of one table | 0.2 | 0.8 | 0.6 |
| the store, twice | 1.2 | two syncs of 0.6, this host's median | 2.3 | 13.7 | 18.5 |
| the cables, both ways | 0.4 | a wake at each hop | 1.9 | 2.7 | 7.8 |
| the table's step | 0.1 | as planning | 0.1 | 0.1 | 0.1 |
| joining the stream | 1.4 | a round trip to the switch, and the next 1 ms packet | 2.1 | 2.2 | 6.7 |
| the switch takes hold | 1.0 | one packet | 2.0 | 2.1 | 6.9 |
| the proof on both legs | 2.0 | two packets | 3.1 | 3.1 | 8.7 |
| the receiver's disk | 0.6 | one sync | 0.8 | 2.1 | 2.9 |
| all | 7 | | 14 | 39 | 74 |

Each client waits for its answer, so 50 can make at most about 7,000 a second. The aim of 10,000 needs more clients.

| What stands in the way | Evidence |
|---|---|
| On Stenholt, the host. Each stage that waits for a device's or a switch's turn takes three times as long | The lanes take 11 cores and the switches 8, and about 90 threads are waiting for one at any time. The control threads take 2.0 cores at 200 edits a second, and 2.8 at 569 |
| Threads of ordinary priority starve there: the API's, the store's, the disks' and the client | At 20 ms, the slowest edits spent 9 s before the API read them, and 10 s before it answered |
| On the patch bay, the store. An edit waits for the commit in progress and then its own, twice | The store's threads wait for a core twice as long as they run |
| On one wide receiver, the controller's thread, at 1 ms an edit | It is 80% busy, and planning takes 0.5 ms against 0.1. So at the controller an edit still costs more on a wide table |

We did not find out how many of Stenholt's gaps it would have had with no edits.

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

## What the changes did to older tests

- The `late` nights 580000691 and 720001745 now pass, and left the list. Why was not traced, so it may be chance.
- An `older` disk loses a random number of its records, and a device now writes fewer. So two tests drew other tables. One then had no wrong route to catch, and now has one whichever table returns. The other had a stream's name written in.
- The probe of blocking calls now lets a controller wait for its own long work. It does not see the calls of that thread.

## Later, at 30 ms

On a quiet host, with a second lane at every latency, one run at 200 edits a second had a p50 of 24.5 ms, a p99 of 59.7 and no gap. Flat out it made 940 a second, with no gap.
One on a host with a load of 40 to 120 had 64.5 and 254 ms and no gap, and then 533 a second with 804 packets of gaps. No answer was wrong.
At 30 ms a device looks for messages every 25 ms, which is half of the typical edit. [Waking it for each](cheap-recalls.md#a-recall) would make a recall dearer.
