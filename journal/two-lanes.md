# Two lanes in the installed device

## The problem

A second network covers a cable, and nothing covered a core. Ordinary Linux, and any hypervisor, takes one away for longer than a latency of 4 ms.

## Options

| | For | Against |
|---|---|---|
| One state that both lanes change | no work is done twice | A lane that stalls in the middle of a merge holds it. Every structure would have to be lock-free. |
| Two whole engines | covers foreign streams too | The two can choose different senders, or different places after two times meet, and then echo each other. Either must be able to report. |
| **A standby with no history** | It cannot disagree, since it plays only what the first lane last accepted. It is 300 lines. | Reports and proofs wait for the first lane. Foreign streams are not covered. |

Only the last was built. [docs/design/media.md](../docs/design/media.md#two-lanes) describes it.

A lane writes a block's samples first, and claims the block afterwards. The other order would lose the block of a lane that stalls in between.
The standby is woken by a timer. To be woken by each packet, as the first lane is, would cost a wide desk far more.

## What it gains

`bench/lanes` at 4 ms, in runs of 15 or 20 s on a host that was overloaded by other work. [The benchmarks](earlier-benchmarks.md#lanes) have the later runs, on a calmer one.

| | Packets not played |
|---|---|
| one lane on one core | 2,226 of 20,000 |
| one lane on two cores | 28 and 28 of 15,000; 7 of 20,000 |
| two lanes | 141 and 0 of 15,000; 0 of 20,000 |

The 141 were not traced. A stall of the one remaining core would explain them. Ten minutes on a calm host have not been run.

## How it is tested

`tests/nodes/two_lanes_test.cpp` runs both lanes and control as coroutines. A seed switches between them, or stalls one for up to 50 ms, at every access to
what they share. `CORVANE_LANE_SEEDS` sets how many seeds: 1,500 passed with one lane stalled at a time, and 4,000 with any stalls.

## What went wrong

- Seed 12: a route whose outputs began at different samples of one packet. The standby played what they had in common, and claimed the whole packet, so the rest was silent and unreported.
- In a native rehearsal, a standby played a route before the first lane had recorded its start, and the checker called the packet missed. Its records now follow the first lane's next turn.
- We expected one lane on two cores to lose all that a busy loop took. Linux moves a real-time thread to the other core, so it loses little.
  The second lane's gain is for stalls that the scheduler cannot see.
