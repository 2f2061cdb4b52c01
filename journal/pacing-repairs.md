# A trunk's repairs give way to new data

**The problem.** On a line of 40 Mb/s that carried 26, a loss of 150 ms cost a site most of its sound until its switches restarted. Requests were paced by the declared `bandwidth`, 800M by default, and repeated by the path's
quickest round trip while earlier repeats still stood in the line's queue. The tunnel's tests ran with detours, which only the rig's fleet has, and the trunk's own modelled cable had no rate or queue.

**The test first.** `tests/trunk/repair_test.cpp` puts red's and blue's real `Trunk`s on one bottleneck. A seed draws the latency, delay, jitter, load, spare room (5% to tenfold), queue (3 to 500 ms), priorities, loss, duplicates and one of five glitches.
A trial fails if a frame that was sent a second after the glitch misses its deadline on both networks.

| Seeds 0 to 999 | Fail | Have a gap after the glitch | Gaps, s | Datagrams dropped at the line |
|---|---|---|---|---|
| As released | 103 | 156 | 214 | 5,526,000 |
| **Chosen** | 0 | 31 | 127 | 372,000 |
| The same, deaf to queueing | 0 | 32 | 124 | 429,000 |
| The same, deaf to loss | 2 | 61 | 113 | 1,367,000 |
| The same, oldest loss first | 0 | 51 | 125 | 400,000 |

Most of the remaining gaps are the glitches' own: 800 ms cannot be mended at a latency of 100.

**What was chosen.**

- A repeat counts as lost only when something that was sent after it has arrived, as in RACK. The probes' transit floor already turns the sender's times into ours, so the wire did not change.
- Nothing is asked for, or sent, that the present queue would make late.
- The pace is a share of the new data's measured rate. It begins at 1, gains half in each round trip, and halves when new data queues 4 ms more than it did before, or when it begins to be lost.
- Queueing is measured against the delay when the backlog began. Against the path's floor, a route that comes back 20 ms longer would stop all repair for a second.
- Being deaf to queueing loses slightly less in total. It was not chosen, since it lets red's repairs fill the queue that blue's new data needs.

**A wrong guess.** Oldest-first looked as good, and is simpler, so it replaced newest-first. Fresh seeds (1,000 to 2,999) then had one failure: seed 2563 spent its 5% of spare room on a hopeless backlog, and had a gap 1.6 s after the glitch.
With the newest loss first, seeds 1,000 to 5,999 have no failure, and the last gap of any is at 0.7 s.

**What an independent test then found.** On a wide line the release mended what this design did not: an outage under 20 ms of jitter, a line that flaps, and 40% of random loss. The pace took each for its own doing.

- The delay must now rise by the path's own jitter too, and a queue that does not fall while repeats are held back is somebody else's.
- An overtaken piece is no loss, nor is an outage. Loss counts only above what stays when repeats are cut to 0.3.
- Two wrong turns, each caught by seeds 0 to 2,999: that remaining loss was read before the cut had shown in it, and an overflowing queue was taken for another's. All 3,000 now pass.
- Not mended: a sender's stall of 450 ms on a line of 60 Mb/s lost 80 ms, where the release lost up to 9. It was not tried again.

**Not built.** A rate from the declared `bandwidth`: two processes share the line, and the default is a guess. Forward error correction: it costs the narrow line all night, and mends no outage.

**The fleet** keeps its own policy, with its detours, in `lab/rig/fleet/detours.*`. It shares the pieces, their store and their assembly with the trunk.

**Cost.** On a long, wide path a backlog starts at the streams' own rate, where it started at 1.5 times the bandwidth. Over a round trip of 80 ms at a latency of 300, an outage of 150 ms is still mended whole.
