# The cold start of 600 installed nodes

## The problem

Stenholt's installed nodes played with no gap once they had their tables, but those came 4.8 to 8.8 s after power-up.
On a quiet machine of 32 cores one start took 18 s, one 30 s, and one never ended. The controller took in 120,000 frames on each leg in five seconds.

**What is owed.** An empty store must found its show within 1.5 s. Every table is then due in 500 ms, or 500 ms after show time if that is later.
We first read the limits as 2.6 s for everything, and so aimed at the wrong margin for an hour.

**How we knew.** A temporary trace in the transport listed each message by kind, with each commit and turn, in steps of 50 ms. `perf` gave the shares.
The machine had a load of 100 to 900 from other work, so a time from it is one run and rough. No change was timed alone at full size.

## The roofline

In the sim, where nothing is repeated, the controller's thread needs about 230 ms from founding to the last table, for some 10,000 datagrams.
Beside 600 other processes its caches are cold, and a datagram took 20 to 35 µs. So 500 ms has room for the messages that are needed, and for no repeats.
The path also had five syncs in a row: the show, its copies, each session, the device's settings and its table.

## Causes

Each of the first three grew with lateness, and so made a late start later.

| Cause | Seen | Change |
|---|---|---|
| Unconfirmed devices asked the keepers, whose every answer goes to every device | 750,000 deliveries a second, and 21% of the quiet machine | A device with no table is silent anyway, and asks nothing. Any other waits 300 ms. Senders of files ask as before |
| The answer to a Poll told the next pieces of a gap, which brought the next Poll. Each piece was saved | 25,000 statuses a second, and a commit of 1.4 s | That answer shows them only as open. A Poll that takes gaps restarts the wait for a save |
| Both ends repeated after 20 ms, while the answer sat in the controller's queue | Four or five copies of each report, each answered twice | The leader adds its own queue's delay to each wait, and one answer serves the repeats that were queued. A device waits as long as its last answer took |
| A box answered each leg's copy, on both legs | Four datagrams for each Poll | It drops the twin |
| A new SQLite file was set up with a sync at each step, and boxes were not heard until then | The store opened 650 ms late, and so did founding | It is set up with none, and synced whole before its first commit |
| A box that started between two beacons waited for the next | Up to 500 ms | Ten a second for the first 3 s, until all have been heard |
| Sessions were granted only after the settings | Two syncs and two round trips after founding | Blank devices get theirs while the leader listens |
| The settings left in bursts of 250 µs, one in each turn, and a busy turn took 5 ms | 400 ms from the first Invite to the last | The first version may make up for 3 ms of each turn |

| Work in the controller's thread | Share before | Change |
|---|---|---|
| Decoding, half of it for the other leg's copy | 17% | A status whose digest is known is not decoded |
| A claim of streams for each status | 10% | Only if they have changed |
| A count over every box for each status report, in case of an older key | 5% | Only if there is one |
| An outlook for each first report, to learn that its version was queued | 8%, in the sim | The mailbox says so |

| After | On the quiet machine, at 30 ms |
|---|---|
| the store, the beacons, the twins and the gaps, with devices passing over pages that do not name them | One start in four was on time |
| the keepers, the leader's delay, and the first three shares | Five of ten, and then two of nine. The others were up to 185 ms late |
| all of it, in `f5a1b87a` | **Ten of ten.** All played 1.48 to 1.86 s after the last process started. At 15 ms three of four held, and at 10 ms two of four |

The aim of 1 s is missed. On the loaded machine the last table came 430 ms after founding, so the margin is small.

## Sessions before founding

| Option | |
|---|---|
| Found once most keepers are heard to be blank | Not built. Keepers change, and disks are emptied, so it would be a guess |
| Attach wholly, and treat the device as live | Not built. Requests would be judged by tables of a show that may never be founded |
| **Grant the session, and take no report until the device runs the show** | The leader's view of the device is as before. The device has only a stamp on a blank table, as after any empty store |

It applies only while no box has been heard with another show, and only if both the mirror and the device's table are blank.
In two traces the store's first commit took 1.3 and 1.5 s, until the devices had booted, and no session left early. We suspect the kernel's disk workers, behind real-time threads. That was not traced.

## Edits

[Later work](edit-rate.md) traced each edit. These come from [the set-aside work](../experiments/rates-discovery-and-speed/throughput.md), and the shares of the main thread were measured there, in the rig.

| Change | Before | After |
|---|---|---|
| An index of receipts, where each new id was looked for in every mirror | 8.7% | 0.6% |
| A bound on the slowest route, where each edit worked out every route's queues again | 6.8% | 1.2% |
| Limits for catching up are worked out only for heavy senders, in a sorted vector | 1.9% | 1.0% |
| SQLite's statements are prepared once (of the store's thread) | 18% | 5% |

An edit also no longer visits every mirror to find the unheard ones, nor every box to find spares, nor starts a review of the show. Those were found by reading, and not measured.

A client waits for each answer, and an edit takes about 8 ms with nothing else to do. So 50 clients could make 6,000 a second.
The set-aside work spent 400 µs of the controller's thread on each, which allows 2,500.

**The goal was 1,500 a second with no gap, and a p99 of 100 ms at 200 a second. Both are missed by far.** One run of `bench/throughput` each, at 15 ms, with no wrong answer:

| | Paced at 200 a second | Flat out | Packets of gaps |
|---|---|---|---|
| Stenholt, on the quiet machine | 178 a second, p50 383 ms, p99 1,629 | 92 a second, p99 2,994 ms | 329,053 and 448,367 |
| The club with 16 clients, at a load of 110 | 190 a second, p50 52 ms, p99 174 | 412 a second, p99 72 ms | 2 and 0 |

No profile of that run was taken, so its cause is only inferred. Most gaps were at the three widest receivers, of 448 outputs, and a gap is no fault of the controller's thread.
Each edit has such a device work out and patch all its routes again, and send a status that lists them all. At 15 ms the hosts have about four cores to spare, and control gives way to the lanes.
The clients also add up to 400 routes, which the placing of nodes on cores does not expect. A client that waits for a wide device sends nothing else, so a few slow devices can set the rate for all.
Next, profile those devices and the controller during that run, and make an edit's work follow the outputs that it changes.

## Wrong guesses, and what is left

- We expected the disks to be the bottleneck. They were slow mostly because of the saves of gaps, which a timely start does not have.
- Reading 1,024 datagrams before each turn, as the set-aside work did, would hold a mute up for 20 ms or more. The delay in the queue tells the same thing.
- A test of a restarted leader failed, and we blamed the dropped twins. Fewer reports had only moved a keeper's regular one. The leader's question to a keeper had never arrived, for want of its box's address.
- With disks that have tables and no controller, the keepers' pages still go to every device. A group that only askers join would end that.
- An apply's time and a keeper's disk still grow with the show's history, up to 4,096 ancestors and 2,048 outcomes. Each copy is encrypted whole, so to send only a change needs a new format.
