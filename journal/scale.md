# Ten times the festival

The question was what caps the size. The suspects were the core switch and the controller's telemetry, and the remedies
in mind were several spines, and status summed up the tree. We built the plant first and measured. Neither suspect was
guilty at 6,000 devices, so neither remedy was built. Four other things were wrong.

All of this was measured in the sim, on a machine with twice as many busy threads as cores. Counts and virtual times
are exact. Processor times are of one run, and are high.

## Writing it down

| Option | For | Against |
|---|---|---|
| Braces: `site-{01..10}-amp-{01..40}` | needs nothing new | Stenholt's 500 lines again, and a route cannot say "in the same site" |
| A generator | needs nothing new | what people read is a program |
| **`[[site]]`: another file, with a prefix on every name** | under 50 lines, and a change to Stenholt reaches all ten | one more idea in the file |

The prefix goes on where names are read, so a site's `*-amp-*` becomes `site-03-*-amp-*`, and mistakes still name the
site's own file and line. It loads in 0.16 s. The first version numbered nodes site by site, and `--listed`, which writes
them role by role, gave them other addresses. A round-trip test caught that.

`--narrow` is an option and not a second file, because Stenholt needs it too, and a copy would drift.

## What was wrong

**A flood that grew as the square.** 6,000 devices with almost no media took a minute to get through their first 0.6 s.
We guessed at assembly, which scans the show for each node. The profile showed frames being delivered instead. Devices
report to the controller from the moment that they boot, and until it has spoken no switch knows its port, so every
report went to every device. It would never have ended with a controller that stayed off. One of our own hosts has one
address, so a switch now spares a host's port once it has learned that address.

| The first 0.6 s of `thin-sites.toml` | Unwanted frames at the screens | Processor time, with the check |
|---|---|---|
| flood every port | 62,074,065 | 60 s |
| spare known hosts | 19,989 | 22 s |

Trunks are still flooded, which keeps unicast crossing a switch that has just restarted.

**Every process kept the whole show, twice.** `bench/node_memory` gives the heap in use:

| Devices | The show | Kept before (two copies, and the sources) | Kept now | Time to read it |
|---|---|---|---|---|
| 600 | 0.53 MiB | 1.15 MiB | 0.17 MiB | 0.6 ms |
| 1,800 | 1.59 | 3.48 | 0.54 | 1.7 |
| 6,000 | 5.31 | 11.71 | 1.88 | 5.3 |

That was 76 GiB over the plant, and is now 12. It still grew, because any stream may be routed to any node, so each
kept them all. We had a table in shared memory in mind, but streams differ only in their id and one of a few formats. A process
now keeps four bytes for each: 0.01, 0.01 and 0.04 MiB. It also gives back the hole that reading the show leaves in its heap.
On real machines, memory for each device grew by 27% from 600 to 6,000, and now by 12 to 16%.

**A scene could not hold the plant.** A request held 20,000 edits, and ten sites have 20,830 routes. It now holds 50,000.

**A removal at a big console was never acknowledged.** One edit of 80 stayed pending until a scene overwrote it. A removal
needs one report by each network. A console's report is two datagrams, and they arrive red, blue, red, blue: the third
made the message whole, for red, and the fourth began another that never ended. A whole message is now delivered again
with each copy of its last piece. This had nothing to do with size, but only a test that wanted *every* request
acknowledged could see it.

## What was not

`bench/node_cost` times chosen nodes' own code. This is `thin-sites.toml` with `headliner`, so the mean over a cold start,
a failover, 80 edits and two requests that touch every receiver:

| Node | Frames a second in | Share of a core | Longest call |
|---|---|---|---|
| controller | 46,488 | 35% | 103 ms |
| hub | 36,994 | 3.3% | 1.8 ms |
| a site's core | 5,624 | 0.8% | 0.2 ms |
| grandmaster | 29 | 0.1% | 0.2 ms |

- **The controller** hears 12,000 reports a second when all is calm, so three quarters of that load is the cold start and
  the changes. Summing up the tree would put the show's key into the switches, and save little of that. The figure
  leaves out taking requests in, the API and a real store.
- **The hub** carries the announcement, ten radio feeds and what the crew patches across. As the show is written a site's
  own core is the busy switch, at any number of sites. But headliner's scene takes 5% of its routes from anywhere, and
  the hub then sends about a million frames a second, twice a site's core. A show like that is where spines would begin
  to pay.
- **Votes** are merged at each switch, so the grandmaster hears two neighbours at any size.

## The second control plane at 6,000

With headliner on `tests/blackbox/thin-sites.toml`, the recall was still pending when the night ended. A receipt lists its
request's receivers, which is 24 kB for each of 5,959. The recall's lead allowed for sending that list, and so was 3.5 s,
though the save had already brought it. It now counts the list only for a table that lacks it: acknowledged in 1.63 s.

At 1,500 devices the new plane took 39 s of a core and 782 MiB, against 30 s and 390 MiB for 0.1.0, with no function standing out.
Only profiles of the whole 6,000 showed two searches that grow as the square. The sim's other threads spin meanwhile.

| Search | Share of the useful work, before | Now |
|---|---|---|
| The transport read every waiting recipient in each turn | two thirds, during the save | It stops at the first that is due. |
| The show's leader read every box at each box's news | over a quarter, in the cold start | Routine news is gathered for 2 ms for each thousand boxes. |

Neither shows in a profile since, and the night takes 117 s on eight threads. The 880 s before were on a busier host, so the two do not compare.

The list itself is left. The save sends 150 MB and takes 6.1 s, and an edit behind it waits up to 3.9 s. Naming the list by the
show's version would end that, but changes what receivers store.

## Left as it is

- `check` judges the whole plant again at each node's power-up, and whenever a clock changes what it says. To end that, five
  judges would each have to work from changes alone. A 10 s run takes it 0.3 s at 600 devices, 2.3 s at 1,800
  and 15 s at 6,000 (with little media), in 33, 79 and 192 MiB.
- A scene's lead is 0.2 ms for each receiver, so a scene for all ten sites is heard after 1.4 s. One site's takes 0.3 s.
- The sim's memory for each device grows with the plant. A heap profile of a cold start of 6,000 narrow devices, stopped part of
  the way, had 4.5 of its 6.5 GB in the pools of frames: each takes 1.6 kB however short it is, and a pool never shrinks. The largest part,
  2.45 GB, was frames that nodes had made themselves. Every switch is asked for every stream until it flows, so we suspect those joins, but have not shown it.
