# One price for a packet

## The problem

`plan` and the controller charged a packet its time on the line. The switch charged at least 512 bytes, to bound its own work. `deploy` charged a bare RTP packet, and the controller charged nothing for a trunk.

## Links

| Option | |
|---|---|
| `plan` charges 512 bytes too | It would refuse shows that play on other makers' switches. Not built |
| **The switch charges the time on the line** | Chosen. Its floor of 1 µs for a host's frame still bounds its work, and `plan` now counts that too |

**Wrong guess:** that the 512 bytes were the whole of it. A port was also asked, in each turn, for only as many frames as its credit covered at 1,514 bytes: about 200 at 1 Gb/s. It is now asked again while it has credit.

## Trunks

`control::TrunkTally` has the price. It counts a packet's tags, and lets the element of a changed latency take the spare tenth, as links do. It also counts each datagram's own headers; one datagram that is not full for each turn of the switch; and 400 kb/s for an idle trunk.

The first form counted the longest headers in full. The busiest hub of narrow Stenholt on 12 machines then rose from 574 Mb/s to 826, so a plant that plays would have been refused.

The controller could have been given the machines file. But nodes are added and moved with no restart of the controllers, so it makes its map from the switches' reports.

## A sender that exceeds its price

| Option | |
|---|---|
| Drop what exceeds twice a sender's rate | A switch that has an old file and no controller would silence a stream that had grown. And twice is more than a full link has room for |
| Share each queue fairly among senders | A fair share is not the admitted share, and it is work for each copy of a frame |
| **Take the mark off what exceeds 105% of a stream's rate** | Chosen, as in DiffServ. A wrong rate costs nothing until a link is full, and later switches need know nothing |

## Not done

A guest who joins every stream can still fill a trunk. The same remedy would need a class for each copy of a frame, on the path that was just tuned, and a mark in the joins between switches.
