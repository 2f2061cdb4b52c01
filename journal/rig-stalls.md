# Stalls in the rig

## A stall must cost time, not frames

After a stall, all that waited arrives at once. A console takes 65 kB a millisecond, so 8 ms of backlog fills its port's
512 KiB, on both legs if the whole machine stalled. The first full-size runs lost packets outright ("owed, but not
played") at a latency of 100 ms. The modelled switch never stalled, so that overflow was the rig's own.

| Option | Why, or why not |
|---|---|
| bigger buffers in the show | hides real overflow, and does nothing for other people's shows |
| lend a buffer more room after a stall | forgives a flood for as long as the loan lasts |
| pace a switch's backlog | the frames must wait somewhere, which means growing the pool in real time |
| **a frame over 5 ms late goes round the queue** | chosen: three lines, adds no delay, and lateness is still judged |
| **a sender catches up 8 ms at a time** | chosen too: its backlog has fresh stamps, and real senders need this as well |

Only the last two were built. With them, short-night's violations of `play` fell from 34,292 to 685 on the same
overloaded machine, and the first of them was late rather than lost. The first threshold, 2 ms, was wrong: modelled time
lags by a tick at each switch, so with 1 ms ticks the third tier would never have queued. The lag is now capped at 2 ms.

A node also took its whole backlog in one turn, and grew its pool to hold it: switches reached 170 MB and stalled again
on the fresh pages. It now takes a batch, sends it on, yields, and comes back.

## What still breaks a run

Club with bad-night over sockets, on four cores of a machine whose other cores were saturated by builds, broke `play` in
three runs of three, each time in one stall of many nodes: 119, 159 and 140 ms needed, with the watcher at 68, 90 and
51 ms. In the second, every process that was looked at, and the conductor, stopped together for over 150 ms.

Not yet explained, with what is known:

- The watcher's worst is very often 50 ms. That is what Linux gives ordinary tasks ahead of `SCHED_FIFO` once they have
  been starved, and several cores on one path would add up. But club's cores are far from full.
- The latency needed is often two or three times the watcher's worst, which reports one stall and not a run of them.
- That machine's kernel had migrated two million pages, and all nodes share their code's. The EPYC machine migrated none.

Trying ordinary priority with pinning, and logging each stall with its time and core, would tell these apart.
