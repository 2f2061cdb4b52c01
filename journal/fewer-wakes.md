# Fewer wakes on trunks

**The problem.** On [twelve borrowed machines](real-machines.md), narrow Stenholt missed 0.9% of its packets at 100 ms. The machines were mostly idle and mostly waiting: their threads woke 40,000 to 80,000 times a second.
At that latency a sender still woke each millisecond, and a device behind a trunk, which never locks, woke for each PTP message.

**The limit.** A gap must be noticed within 10 ms, so a lane wakes at least 100 times a second. PTP needs 16 turns of control, and the log 12.
A switch must turn often enough that four in a row take little of the latency. That gives about 130 wakes a second for a device and 500 for a switch, or 90,000 for the plant.
What a crowded host charges for is less a thread's wake than a halted core's, and threads that wake at one instant share that.

## Who may send in bursts

Bursts [were set aside twice](cheap-turns.md), since another maker's receiver may have a small buffer, and since admission reckons a port's queue from one millisecond's packets. Eight from each of 144 streams would overflow a desk's port.

| Option | |
|---|---|
| Every sender, by the latency alone | It breaks both of those. |
| An option that `deploy` writes into each node's file | A node that is later plugged in elsewhere would keep it. |
| The sender dates each frame as it was due, and the switch plays its queues by those dates | A trunk does not carry the dates, and a switch does not believe a date from before its last turn. |
| **The switch says so, in the memory link's flags** | Only a machine's own switch does. It has no interface or wall socket, and its queues model no real cable, so it simply has more room. |

The same flag runs the other way. A switch reads the latency only as it starts, so its devices tell it when an apply has shortened that, and its tick falls back to the 1 ms that it was.

## Which instants

| Option | For | Against |
|---|---|---|
| Multiples of show time | One wave crosses the plant, so hubs would send in fewer turns | Every machine's burst meets the others' at the hub's real port. Devices of one machine differ by their clocks' errors |
| **Multiples of each machine's raw clock** | Exact within a machine, whatever PTP does, and machines fall at random | A hub has something to send in every turn, so its tick grew to 2 ms |

The interval is a twelfth of the shortest latency at most. A sender's wait comes straight out of what a stall may take. A receiver's does not, unless only some of its streams stall: after 20 ms of silence it is woken by the next packet.
It may grow only 2 s after the latency has, since a sender learns of a change 600 ms before its receivers make it.

## What it gains

The club on four namespaces of a busy host, at 100 ms, with `bench/machines/edits.toml`. Each is one run, and neither had an avoidable gap.

| | Wakes a second | Datagrams | Cores: nodes; switches | Ready, ms: median / 99.99% | An edit's answer, median |
|---|---|---|---|---|---|
| Before | 22,066 | 14,523 | 0.88; 1.01 | 3.1 / 11.9 | 29 ms |
| After | 10,888 | 7,729 | 0.48; 0.76 | 13.0 / 20.8 | 65 ms |

The second run had the busier host. With no edits, every lane now wakes 125 times a second, control 30, the log 12, and a switch 480. An edit still has its receiver look each millisecond.
Narrow Stenholt was tried on the same host, before and after. Others were loading it, and neither run played, so they say nothing.
On [twelve borrowed machines](real-machines.md#with-fewer-wakes) that plant went from 264,000 to 284,000 wakes a second to about 131,000, and from 22 cores to 14 or 15. It still missed its target there. The parts of the change were not measured apart.

## What broke

| Found by | Fault | Now |
|---|---|---|
| A test that changes the latency in mid-show | A switch went back to its long tick 600 ms before the receiver's latency grew, and a sender skipped the packets that it held when the latency shrank | Both follow the shortest latency of the last 2 s, and a held packet is not skipped |
| Trying to break it | A hub with no device never heard of a shorter latency | Its tick stays at 1 ms |
| The same | Two intervals' room was too little for the backlog of a switch that had stalled for 50 ms. Before the grid it was worse | A port has room for the latency, up to 100 ms and 32 MiB |
| The same | [A patch could stay pending for ever](breaking-the-wake-grid-and-feeds.md), since the proof of both legs wanted packets at most 4 ms apart | It allows for bursts |
