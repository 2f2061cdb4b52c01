# Passing time down a chain

## The problem

Ten boundary clocks must lock within 10 s and settle within 150 ns. linuxptp, with the same noise, takes 35 to 39 s and
settles at 171 to 220 ns, because each servo follows the one before it: each waits for the last, and amplifies its noise.

## What we built instead

Our stamps are taken on an oscillator that is never steered. So each link models one free oscillator against another,
and a neighbour says how *its* oscillator maps to show time. No model depends on another, nor on who leads. All links
settle at once, a spare path is always warm, and a takeover refilters nothing.

Settled spread in ns, least to greatest of seeds 101 to 110, 120 s each, in the sim with `phy` stamps of ±20 ns. The last
two rows are the default with one line of code taken out.

| | Club | Towers | Towers, cold to locked |
|---|---|---|---|
| **Kalman, both legs averaged, pulses passed on at once** | **22 to 27** | **33 to 41** | **2.8 s** |
| PI with linuxptp's gains (`servo = "pi"`) | 28 to 36 | 39 to 53 | 4.2 s |
| one leg only | 31 to 47 | 50 to 62 | 2.8 s |
| each switch pulses on its own timer | 24 to 35 | 48 to 70 | 26.5 s |

Most of the gain is the structure, not the servo: PI on free oscillators is already four times better than PI in a chain.
One leg alone would just meet the club's 50 ns, which is too near. An hour of the club stayed within 30 ns. With 6,000
devices on three tiers it was 41 ns, with lock 2.7 s from cold (one run of 25 s).

With timers of their own, ten switches make an estimate up to 1.25 s old. That costs little accuracy, but the leader looks
dead from the far end and votes come back after their lease: towers was locked for 60% of one run, against 98%.

## Heat

The filter averages for seconds, and lets go when its errors keep to one side. The bound assumes 500 ppb a second. We
heated one array of the club well beyond that. Worst spread among the locked, in ns, of three seeds:

| Heat | First version | Now |
|---|---|---|
| 5 ppm over 10 s (as declared) | 113 | 120 |
| 10 ppm over 5 s | 120 | 124 |
| 10 ppm over 1 s | 875 | 342 |
| 20 ppm over 0.5 s | **2,394** | 654 |
| 5 ppm at once | **1,261** | 658 |
| 10 ppm at once | **2,519** | **1,308** |

The first version counted a surprising measurement as doubt about the *link*. The clock then kept its older estimate,
which looked better, and said locked for one more pulse. It was its own oscillator that had jumped. A surprise now widens
the bound and nothing else. The last row cannot be met at eight pulses a second: 10 ppm for 125 ms is 1.25 µs.

## Delay

A longer round trip hides up to half its excess. With that check taken out, 39 of 500 swarm seeds failed, and two locked
devices were 402 µs apart. Refusing longer round trips for good would be honest, but leaves a device with one delayed path
unlocked. Oscillators cannot jump, so a delay that holds still can be measured against them and taken out.

We got that wrong twice. The first version worked out its earlier doubt after it had accepted the new round trip, so it
never kept a lock. It also trusted two round trips that agreed; under 800 ns of jitter two agree by chance, with different
offsets, which wrecked the rate, and the bad leg then accused the good one. It now takes three that agree in both.
