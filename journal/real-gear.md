# What reports from real gear showed

Users of other PTP and AES67 products have reported these faults. Each was rebuilt on our installed nodes.

## etcd 3.5

**The move to TLS never ended.** The member's script searched etcd's database file for its new peer address. Version 3.5.16 takes the update, but that file keeps the old one.
The script now asks the member's own peer port, which answers with no quorum. It starts on TLS, and falls back on plain HTTP only while it is listed under a plain address and can reach no quorum.
A file of our own, `votes-over-tls`, says that this has ended, so later starts open nothing. It is written only after the change, and losing it only repeats the look.

**Two empty members could deadlock.** Both added themselves to the survivor as voters, and its quorum then needed members that had not started. It struck 2 rounds of 11.

| Option | |
|---|---|
| Have the second wait for the first | Not built. A first that never starts still takes the survivor's quorum. |
| **Join as a learner, and be promoted** | Chosen. A learner does not count, and etcd takes one at a time. The test lets one join and never start. |

A learner answers `/health`, so one test then cut another member too soon. The tests now wait until each member votes.

**Errors had no text.** Version 3.5 gives only `message`. The tests' relay now hides 3.4's copy of it, so they show this on either version.

## The network test

It used groups and a port of its own, so a switch that drops unregistered multicast, 224.0.0.0/24 included, passed. Our manual had asked for that setting.
Probes now go to the real groups and ports, both ways, and the socket's filter knows them by their first four bytes.
SAP's groups are left out while a show runs, since its controller would list the probe as a refused announcement.
Unicast to PTP's ports is tried only behind switches that ignore PTP: a transparent clock swallows what it cannot parse.

## Packets longer than a frame

Such an SDP is refused. Reassembling fragments would put a second buffer on the media path, for senders that AES67 forbids.
An SDP with no `a=ptime` cannot be judged, so such a stream still waits to arrive. Backups are safe from the refusal, since they hold the packet time that we recut to.

## A show with an empty name

We expected it to fail somewhere, but it played and was backed up, in the simulator and on installed nodes. So nodes still take one, or those backups would not open. `plan` and `deploy` refuse it.

## A silence that outlasted its cut

`test_a_neighbours_leave_does_not_outlast_a_silent_cut` failed once in 24 runs on two crowded cores, with 4,152 ms against 4,030. We first suspected the fake clock, and the kernel's timers, which keep real time.
By reading, it was the product. A leg that hears nothing reports its streams every 5 ms, and stopped as soon as it heard anything. If a beacon or a Sync came between the cut's end and the next report,
no report got through, and the stream waited for the next of four repeats a second. The leg now reports once more. A test that forces that order fails without the change.
