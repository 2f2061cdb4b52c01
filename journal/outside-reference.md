# An outside reference

## The problem

Islands drift apart unless their grandmasters follow something outside. A reference that lies may move show time by
1 ppm at most. But an honest one must correct a crystal that is 20 ppm out, and that heat moves by several more.
One clock cannot tell a moving crystal from a moving reference.

## The options

Only the last was built. The others fail by arithmetic.

| 1 ppm from what? | |
|---|---|
| The grandmaster's crystal | It could never follow an honest reference. |
| The rate at which the reference was first seen, held by that crystal | 5 ppm of heat on the grandmaster makes an honest reference look like a liar. |
| The same, with a slow leak | A patient liar moves show time without limit. |
| **The same, held by the median of three crystals** | The grandmaster already models its two switches' oscillators. Heat on one is outvoted. |

The leader passes on how far it has pulled show time from that baseline. Otherwise each takeover would give a liar another 1 ppm.

A whole field that warms looks like a lie. A part with no quorum vouches for nothing, and needs its reference most, so
there the baseline follows the reference as fast as heat could move it. A part with a quorum keeps to 1 ppm, and raises an alarm.

## Measured

`tests/plant/timing/reference_test.cpp`, against true time: within 500 ns of an honest reference through 5 ppm of heat and
a takeover; two islands within 1 µs through 5 ppm of heat on either grandmaster or on the whole far field; within 1 ppm
under five kinds of lie and three takeovers.

## Cards

All on an emulated card, behind the system calls. No real one has been tried.

- A stamp that waits 10 ms on a card 100 ppm from the crystal is 1 µs out. With its age corrected it is within 2 ns.
- Where the card's clock is latched within a read is unknown, and moves no round trip. So half of the tightest window is
  declared as a bias, and sent to the far end. `PTP_SYS_OFFSET_EXTENDED` leaves the system call out of that window.
- One figure for both legs made a good card as bad as its partner. Each port now has its own.
- The kernel's stamps on a real card wait for an interrupt, one way only. Half the round trip now enters the bound.
