# Changing the latency on one sample

## The problem

Each device moved to a new `latency` when its settings came, so outputs were apart until the last was told, and one that was
cut off stayed apart. A device with another `latency` in its file, an empty disk and no controller played 50 ms from the rest.
The lab refused any scenario that changed the latency, so none of this was judged.

## The sample

The controller writes the sample into the show, 600 ms ahead, and it travels with the settings. A cue in each route table was the
other way, but the latency is a setting, and a device with no table yet must have it too.

The receiver stops every route on that stamp and starts it again, as for a change of delay. A patch cannot be taken back and holds
up later ones, so this one is made only 3 ms ahead. It may also be made after its stamp, so long as nothing from that stamp on
has been played or reported. So a stall of the host cannot move it.

## Telling a device that missed it

Only the last option was built.

| Option | Why, or why not |
|---|---|
| Two phases: prepare at every receiver, then commit | One that misses the commit can only mute, and one that is wrongly said to be off hears neither. |
| Grandmasters or peers announce it | It would reach a receiver of foreign streams too. But after a cut the first packet can come before the first announcement. |
| An extension on every packet, or on some | Every plant would send extensions all night, to other people's hardware, for a rare case. |
| **The sequence number's offset, and an extension once the latency has changed** | Chosen. The packet that would be played wrongly is the one that tells, and an unchanged show sends no extra byte. |

The offset holds one latency. A show with several groups will need the extension, with an element for each group; the rules
in `LatencyTracker` are for one latency and can be kept for each.

Our first design passed a learnt latency on in the device's own streams. Packets are not authenticated, so one forged packet
would have spread through the plant and stayed. Now a device tells only its own settings, and a claim lapses after a second.

## What the swarm found

With `--edits --keys --names --latency`:

- **A controller that restarted acknowledged the apply before its sample**, since it did not know the time yet (seeds 232 and 283).
- **One output that was waiting out a long delay held its whole device back** by 956 ms (seed 1228). We had taken the first stamp
  that a route had not yet reported for a bound, though it can lie in the future.
- **A change that came late reported gaps beyond the end** of a route that was still waiting for its stream (seed 2181).
- **The controller's idea of the time was about 40 ms ahead**, so it acknowledged early and took the next change too soon (seed 2248).
  It now waits 200 ms more.
- **Packets told only the coming latency** in the 600 ms before a change, so a device that had missed the last one stayed wrong, and
  unmarked, until then (seeds 53, 61 and 141). They now tell both.
- **A waiting route began after the record of the change**, under the old latency, and the checker misread it (seed 180).
- **Show time went back and came to the change's sample again**, and every device went back to the old latency to wait for it (seed 71987).
- **A device that thawed dated the change 14 s back**, so the samples that it skipped were in no report of a gap (seed 70637).
- **The old route's last packets were timed by the new latency**, so one could seem late, or too early to be true. An outside reader
  found that, in 4 of 100 nights with a cut.

All but those of seeds 2248 and 180 have a directed test.

## What the checker does not see

A wrong latency breaks `play`. An independent reader found that two outputs at different latencies gave no `echo_s`, and that neither
was marked. Now an output is marked while its latency is not its sender's, since two that differ cannot both agree with the sender.
Outputs of different streams are not compared. Where faults leave both a receiver and its sender in doubt, any latency of the run will do.
