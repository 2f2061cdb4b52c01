# Binding a feed to its sender, and following its slips

**Problem.** [A test of feeds](breaking-feeds.md) found that a second sender on a feed's group took the first's place after a restart of either end, and five smaller faults.
A feed kept to one source only while that was heard, so after 0.1 s or 2 s of silence anyone could have it.

## Who the sender is

| Option | |
|---|---|
| Refuse an SDP with no `a=source-filter` | ffmpeg, Dante and another show whose addresses are not fixed all write none, so almost nothing would take one command. |
| The SDP's `o=` address | ffmpeg writes 127.0.0.1, and none gives the blue address. |
| The controller writes what the device hears into the show | It would cover every way of adding a feed. But a version that nobody asked for would race the crew's next apply, and every re-applied file would undo it. Not built. |
| Follow another show's SSRC to a new address | That show's spare would need no command. But plants from one file share SSRCs, and a replaced box can come back. Not built. |
| **The first address heard alone, on the device's disk. `stream add` then writes it into the show** | The disk covers restarts, and the show covers spares, empty disks and backups. |

The show's addresses are keys of their own, and not a filter in the SDP. The SDP's sources decide the stream's SSRC, so to bind would have made a gap on every rack.

- Two addresses before either has played are a *dispute*, which is saved, and lasts until the crew names one. If it ended when one stopped, a restart of the right one would hand the feed to the wrong one.
- Two programs at one address differ only by SSRC, which a restart changes. So an SSRC that has sent beside the whole feed for 0.5 s is saved as a rival.
- A leg whose address is not known yet is taken only as a copy of the other, and can never begin a run.

## Slips

Before, any lasting change of the lag beyond the buffer ended the run, and the next was timed in silence for 0.5 s. But the clock's rate is known already, so only the lag has to move.
Now the estimate steps, and the servo glides to it at up to 1 ms a second while the show's latency holds what is late. A new buffer is the same glide, so each ring is sized for the longest: 1 MB a channel, where it was half that.

| On virtual time | Before (installed) | Now |
|---|---|---|
| A slip of 12 ms, at a latency of 100 ms (now also at 30) | 500 ms of silence | none |
| 50 ms, at 100 ms | 540 ms | 51 ms |
| The quicker leg cut, with the other 15 ms behind | 505 ms | none |
| Timestamps 5 s back, or a restart from 0 with a new SSRC | 5.4 s | 0.5 s |
| Another buffer | 430 to 490 ms | none |

It glides only if a quarter of the latency holds the slip, since the device cannot know how much the far racks' paths use. A jump waits for three windows and for the segments that are planned already, so a slip that the latency cannot hold costs 0.6 s more.
To replan those would let the two lanes make different bytes for one stamp.

**Wrong guess:** that the servo was critically damped at every size of error. A glide of 10 ms overshot by 1 ms, which would lose sound on the way down to a short buffer. It now brakes in proportion to its speed.

A replay was any packet whose timestamp went back by under 6 s. Now its SSRC must be the run's, and its sequence number as far back as its timestamp.

## Direct patches

The first patch of a stream that claims PTP cannot be refused: nobody has heard the stream, and 40 ppm takes over a minute to show. Once a receiver measures a drift, later patches are refused, and so is one of a feed that the show takes in.
**Wrong guess:** that this receiver should be `locked`. With software stamps it never is, so a bound of 100 µs is asked instead.

## What a show with no feed pays

Callgrind counted a simulated club for 6 s from power-up, and `git blame` gave each line that the feeds' commits wrote or changed. Those lines ran 5.1 million of the 1,432 million instructions in `src/`, or 0.36%.
Most are old lines that gained a test for a feed, so their former work is counted too. Functions of feeds ran 54,000. This is a profile and no comparison of two builds, so it does not see a change of inlining or of cache misses.

## Nights

Of 100 nights with `--mixed --feeds` from seed 800,000,000, none was wrong or late on the feed. Two were wrong on other streams, 800000055 and 800000058, and fail in the same way without these changes.
The swarm's guest is alone, so the second sender is tested only in the engine and on installed nodes.
