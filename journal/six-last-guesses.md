# Six wrong answers that had no test

Each was in the known issues as "seen once, or found by reading". Each got a test first, and all six reproduced.

## An NMOS source address

With no address in the show, a stream's flows have the source 0.0.0.0, and `would_receive` lets that match any. So a group and another plant's `source_ip` played our stream.

| Option | Result |
|---|---|
| Refuse every `source_ip` for such a stream | Also refuses a client that copies the origin of our own SDP |
| **Compare it with where the controller last heard the sender** | Chosen. If it has not been heard, only our own SDP can vouch for the request |

## A small step under another maker's grandmaster

It is a regression. `a2dd138d` answered every Sync with a Delay_Req, against the master's stated rate. On the bench, at eight requests a second, none of 80 steps of 1 to 44 µs left a false bound after the next Sync.
At 4, 1, 1/4 and 1/8 a second, 270 of 320 did, for one pulse. The other 50 fell on a Sync that had its request.

| Option | Result |
|---|---|
| Believe the first Sync | Every Sync that queues costs a lock |
| Believe it if it is early, which no queue can cause | Mends one direction only, and one bad stamp costs a lock |
| Ask early, and give the exchange to the model | [Tried before](breaking-stock-peers-cards-and-feeds.md): bounds that were false for seconds |
| **Ask early, and use the exchange only to widen the bound** | Chosen. 0 of 400 false. Syncs that queue by 12 µs cost no lock, and 3% more requests at most |

Small and large surprises have a budget each, or a small queue would use up the request that a step of 1 ms needs. A first form let large ones fall back on the small budget, and sent 335 requests where 330 are allowed.

## A lock at an unheard rack

The leader waited for such a rack only if its store had proved old, or for its first 1.2 s. An earlier copy from the same life never proves old, so the edit ran at the other racks.

| Option | Result |
|---|---|
| Record each lock in the keepers' register | A lock would wait for keepers, and one that a rack took but nobody acknowledged would still be missed |
| Leave a receipt of each lock at every other rack | Misses the racks that were away, which may be just those that the edit names |
| **Wait whenever the rack has not been heard** | Chosen. It deletes the condition and `may_soon_be_live` |

**The cost is real.** After any restart or takeover beside a dead rack, an edit that names that rack and another is `unavailable` until the crew leaves it out. It used to run at the others.
Mutes, unmutes, recalls, restores and edits of one rack do not wait. Three tests of the order of armed changes used such edits, and now send one request to each rack.

## A quicker leg

A leg had credit for its lag, and none for its lead. So 22 ms of lead at a latency of 4 ms was "out of step", and slipped once the slower leg stopped.
The lag is now signed. A receiver keeps packets for 250 ms, so the credit ends at 200 ms. Beyond that, the offset moves to the quicker leg while the sender is still being timed, if the slower then stays in time.
To move it for every lead would leave a slower leg late that now plays.

## An export with two streams under one name

A restore can still make such a plant. To let the file have both would lose the refusal that catches a typing mistake, and leave the name ambiguous. So the export renames the foreign one, and applying it ends the clash.

## A sender with a timer of its own

Its packets wait for the next tick. The quickest packet's age is then a sawtooth, one packet's time high whatever the tick, since the newest whole packet is never older than that.
Until the ages have moved further, a right clock explains them as well as a wrong one.

| Option | Result |
|---|---|
| Learn from the first jump back | The first ramp still blames the clock, for 50 s at 20 ppm |
| Raise the least drift of `DriftWatch` | Its windows double, so 100 ppm could need 28 s, and the gap comes at about 15 |
| **Find the trend as before, and blame the clock once it has moved by a packet's time** | Chosen. 100 ppm is named after 13 s, where it was 5 |

At latencies under 3.5 ms the gap can come before that proof. The alarm then says only that the packets are late. Drifts of 50 ppm either way, at seven latencies from 2 to 20 ms, were all told before their first gap.
A wrong guess: to warn if the age *at the proof* would be too late. A receiver that joins half way up a ramp then warns of a healthy sender.
