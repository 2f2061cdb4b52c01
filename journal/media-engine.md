# A media engine apart from control

## The problem

One thread did everything in a device. At 4 ms, a desk that recalled a scene of 512 routes broke an untouched stream in 18 tries of 18.
With 256 saved scenes, one edit held that thread for 60 to 80 ms. Lockstep and the sim cannot see this, since time waits for the node.
Each route also had a merge of its own, so a desk that is patched in mono merged every packet up to 64 times.

## What was chosen

[docs/design/media.md](../docs/design/media.md#the-engine-and-control) has the design. These were the choices in it. The rivals were reasoned about, and not built.

| Question | Chosen | Rival, and why not |
|---|---|---|
| How does a patch reach the engine? | As immutable steps, one for each route that changes, 32 to a turn | One swapped pointer to a whole plan. Starting and stopping 2,048 routes still falls in the one turn that has their first packets. |
| Who chooses the stamp? | The engine | Control, with a lead. If control stalls before it publishes, the engine has played past the stamp and the reply names a wrong sample. |
| Who changes the latency? | Control, as a patch, 60 ms ahead | The engine, as it hears the sender. That needs longer rings, which it may not allocate. |
| Which thread is the engine? | The process's main one | A new one. Services and people give the main thread its priority and its core. |
| How do the engine's records reach the log? | A queue for each thread, merged by date at the reader | Through control, which dates a gap when it is next free. One queue with a mutex. |
| What does a route keep? | Its cursor, its counters, and two bits for each packet that it missed | A ring of its own, and an alignment of its own. A route that is added to a stream that is out of place now begins in that place, marked, and moves with the rest. |

## What each change gained

Instructions are callgrind's. `engine_turns` is a desk with 1,024 mono routes, 256 joined streams of eight channels and 64 senders.

| Change | Before | After |
|---|---|---|
| comparing copies by NH and not xxHash, for 1,152 bytes | 1,322 instructions | 394 |
| the same, for an ordinary turn of `engine_turns` | 1,357,000 | 860,000 |
| all of this page, for a stereo packet at a desk in the rig, modelled hardware included | 5,507 | 5,121 |
| the same in an installed device with 16 streams, for both copies and all its threads | 6,700 | 6,320 |

What control adds to the worst turn of `engine_turns`: an edit 400 instructions, a change of keys 2,000, a recall 19,000, an apply that replaces
every stream 66,000, a change of latency 85,000, and the meters 135,000. Meters that read every sample would be over the budget of 200,000.

A memcmp would be cheaper still than NH, but must keep each packet's content for the 300 ms in which a copy is compared: 150 kB for each stereo stream.
NH has a random key, so a forger can no longer search for content with the same digest.

## A small device

An amplifier with four outputs at 4 ms took 45 MiB (proportional set size), and takes 12 with one lane and 19 with two. Idle, it took 1.8% of a core
and takes 1.4; playing a stereo stream, 7.5% and 5.5. A second lane adds 3 to 4% while it has a stream. These are single runs on a busy host.

| Change | MiB saved |
|---|---|
| rings sized for its outputs and latency, and replaced once if a stream needs more | 22 |
| other threads' stacks are not touched at start-up | 11 |

A wake costs about 30 µs on this virtual machine, whatever is done in it. So the log's thread now sleeps longer when records are few, and addresses are
read when netlink says that they have changed. What is left when idle is mostly PTP's 110 wakes a second. A stereo stream is 1,000 wakes a second or more, which is 3% of a core.
Reading only every second packet would halve that, and was not done, since it spends a millisecond of the margin.

## What went wrong

- The rig runs both sides on one thread, so the engine did nothing for the wide receiver's edits there. The new tables did: 58 ms became 0.9.
- The first ring of misses was one word shorter than the merge's. After a freeze it forgot overruns before they were settled.
- `bench/receivers` had stopped running because its two files had no `name`, and so were two shows with different SSRCs.
- A device that was told to stop ended its engine first, and its recording then ended in silence.
- `bench/control` cannot resolve 0.1 ms on a busy host, where an untouched turn's longest time varies by 1 ms. The count can.
  With 256 scenes and a load of 120, the least of seven tries added under 0 ms for a recall, an edit and an apply, 0.16 for keys and 0.52 for a flood.
  With 16 scenes and a load of 50, each added under 0.1 ms.

## On a machine of its own

Every try behind [the benchmarks' table](earlier-benchmarks.md#control-and-the-media-turn), in ms, with a semicolon between rounds:

| Longest turn during | 0.1.0 | `b69649774443` |
|---|---|---|
| nothing | 7.57 1.65 1.50; 8.17 1.21 1.44; 9.90 1.86 2.06 | 1.02 0.95 0.97 1.21 1.15 0.88 0.97; 0.85 0.93 0.98 0.83 0.86 0.84 1.64; 8.15 0.91 0.90 1.79 1.31 1.52 1.07 |
| a recall | 85.88 84.08 50.97; 74.84 43.28 44.35; 95.84 43.08 59.37 | 1.17 0.89 0.98 1.10 0.90 0.90 1.02; 0.91 0.97 0.98 0.93 0.85 0.92 1.10; 1.39 1.51 1.04 1.01 1.29 1.03 1.15 |
| an edit | 78.88 56.27 48.12; 45.65 42.58 47.41; 74.89 76.82 45.18 | 1.11 1.02 0.91 0.91 1.00 1.40 0.88; 0.92 0.84 0.87 1.04 0.81 0.91 0.86; 1.00 1.02 0.98 1.10 1.18 2.13 1.05 |
| an apply | 74.03 74.67 83.67; 94.24 93.84 57.62; 69.77 97.56 217.49 | 9.34 0.86 0.97 3.64 1.12 1.59 1.04; 0.88 0.82 0.84 0.89 0.88 1.71 0.92; 0.95 0.90 0.93 1.07 1.23 1.08 2.03 |
| a change of keys | 5.41 3.50 4.12; 4.37 6.59 7.63; 3.05 6.58 8.85 | 0.92 0.93 0.98 0.90 1.09 0.96 0.99; 0.98 0.78 0.86 0.79 0.87 1.57 0.87; 1.15 0.91 1.45 1.65 1.49 1.62 1.73 |
| a flood | 2.16 1.90 1.54; 1.47 1.81 1.56; 1.37 2.32 2.82 | 0.86 0.95 1.14 1.08 1.06 1.08 0.94; 0.78 0.97 0.90 0.96 0.99 1.30 0.91; 1.37 0.91 1.31 1.49 1.23 1.63 2.05 |

Round by round, three of the 15 medians added over 0.1 ms: an apply 0.146, a flood 0.101 and keys 0.178. No request did so twice.

In the same rounds a desk of 256 outputs ran in the rig at 20 ms, while one output was edited for 5 s at each of 0, 16, 64 and 256 scenes.
The other routes had no gap. An edit took 0.7, 0.6 and 0.8 ms of the desk's thread with no scenes, and 0.9, 0.8 and 1.4 with 256.
