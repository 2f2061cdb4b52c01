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

## Speed

`bench/switch-process shows/stenholt.toml` puts all of red's load on the switches, from nodes that only send and read: 490,000
packets a second in, and 1.79 million out. All figures are cores for that one colour, with a tick of 250 µs, on a 32-core virtual
machine whose load from other work was 60 to 400. Runs one after another differ by 10%. Two builds that run at once on the same cores agree within 3%, and are marked "paired".

| Change | Before | After | |
|---|---|---|---|
| A ring's writer copies by `memcpy`. GCC 12 had made a loop of single bytes of `std::ranges::copy` | 2.82 | 2.01 | one run each, six processes |
| A host that only listens gets a look in one turn of four; a backlog is played in steps of 0.5 ms | 1.98 | 1.90 | means of two, so within the noise. Kept for the steps: in one overloaded process, merging had taken 9% of the time, and then took 1% |
| A link's flags and positions on one page | 1.89 | 1.82 | means of five, three processes |
| A frame's lines are asked for before it is written, and the next frame's as one is read | 1.82 | 1.73 | the same |
| Four processes, with neighbours together, in place of six | 1.94 | 1.74 | means of three. Three took 1.70, with one at 0.7 of a core |

| Not kept | Before | After | |
|---|---|---|---|
| The heap on huge pages | 1.73 | 1.74 | means of five |
| Prefetching every port's state and the multicast table, in passes of their own | 1.89 | 1.85 | paired. Too little for a hundred lines |
| `rep movsb`, so that whole lines need not be read first | 2.03 | 2.17 | paired |
| Stores that pass the cache by | 1.92 | 2.07 | paired |

Ticks of 125, 250, 500 and 1,000 µs cost 2.14, 1.97, 1.88 and 1.60, once each. So most of the cost is for each frame, and a short tick is cheap.

**Wrong guess:** that the profile's many single loads were misses that waited for one another, as in [cold-turns](cold-turns.md).
Asking for them early only moved the time to the asking. What is left is flat: a quarter copies into and out of rings, and no other function has a tenth.
A delivery costs about 1 µs here, against 0.25 to 0.5 in the flat prototype. That had one hop, no checksums, and no rings between processes,
which a further 0.7 million frames a second cross with six. On the same busy machine, `bench/switch_rate` took 0.2 µs for each hop with no ring at all.

**Found by accident.** A run with nodes of one layout of memory and switches of another made 600 plugs hang up and try again
every 10 ms. Each hang-up started a thread to free the link's memory, the busy switch starved those threads, and it died when
it could start no more. There are now four such threads at most, and a jack waits longer after each short-lived link, up to 0.5 s.
