# The switch as a process of the product

## The problem

The kernel's bridges cannot carry Stenholt on one machine, and the rig's switches were part of the laboratory: their
queues, oscillators, faults and evidence were one class. Installed nodes needed the same switch, with no second copy of it.

## Written once

| Option | |
|---|---|
| A template for the port bank, over the hardware | No indirect calls, but the queues' whole code in headers. Not built. |
| A second, plainer bank for the product | Two players of one queue. Not built. |
| **Two small interfaces**, `fabric::Line` and `fabric::Stamper` | Cables, floods and noisy stamps stay in `lab/physics`. Two indirect calls for each frame and hop. |

The sim's evidence was the same byte for byte on four nights of the club. Its user time, before and after, in single
runs side by side on a busy machine: 8.19 and 8.39 s, 9.09 and 9.28, 26.96 and 26.88, 7.40 and 7.47.

A rehearsal puts the whole `physics::Chassis` behind `switching::Hardware`, so its switches have the sim's own oscillators, cables and records.

## Time

A turn reads every ring, and only then plays the queues, up to the instant at which it began. So a process that is late
plays each frame as of the frame's own time, and needs none of the rig's lag of 2 ms. Only another process's backlog can
miss its moment. In one bad-night of the club, on a machine with a load of 70, the process that held all of blue sent no
frame round a queue. Red was split in four, and they sent 1,953.

A host's word for a frame's time is not taken for the queues: a frame joins them no earlier than the last turn, when its
ring was seen without it. Otherwise old times would take a host round every queue. PTP keeps the time that the host
gave, which is its stamp, and can spoil only that host's link.

The sleep is never shorter than the tick, even when a queue has a frame to send in 10 µs. A burst on a 1 Gb/s line would
otherwise take a turn for each frame.

## A host that floods

Holding a host to its line's rate was the plan, and is not enough. The edge guard lets in a burst of 5,000 frames that are
not media. Sent as control, which goes ahead of audio, those fill a neighbour's line for 60 ms. Sent as broadcasts, each
wakes 600 processes. And a sender that repeats its own packets fills the line of everyone who plays it.

| Option | |
|---|---|
| A tighter guard | It drops, so a keeper's long answer would need retries, and the sim's nights would change. |
| Each stream's rate, from the show file | An edit can shorten a stream's packets eightfold, and the switch would then silence it. |
| Fair queues for each sender | No longer the strict priority that admission and the sim assume. |
| **Pace what is not a stream, and bound each audio stream by the shortest packet time** | No frame that a sound node sends is dropped. It is done in `HostQueue`, before the guard. |

Video has no such bound, since a switch does not know a picture's size. That would need each stream's rate in the
settings that controllers send to switches, and an apply that waits for them.

A wrong guess: a host's unused credit was first kept for 100 ms, as another switch's is. A burst after a silence was then read
at once, and overflowed the host's own queue: 427 of 2,000 frames arrived. Its credit now starts at the last turn.
