# When two times meet

## The problem

The converters ran on the clock, and the clock only slews. After a blackout the survivors were 37 ms from the new time, so the arrays
echoed for 74 s, and the checker said that `align` held, because the far ones were marked unlocked. An hour apart, they would have been
silent for 83 days. Provisional times were about to make such meetings common.

## The three designs

| | |
|---|---|
| Slew | As before: the converters follow the clock. Measured by raising `kLongestSlew` in `sample_clock.cpp` to a year. |
| Step | The sample clock is stepped onto the new time, and senders and routes start again. See [the patch](../experiments/two-times/step-and-restart.patch). |
| **Renumber** | The sample clock never steps. Show time is its count plus a whole number of milliseconds, and only that number jumps. |

[compare.py](../experiments/two-times/compare.py) plays two-fields at 4 ms in the sim, one seed. The blackouts are repaired at 9 s of 40, and the splits
at 29 s of 38. far-amp-4 plays `main` from the other field, and `crowd` from its own. Each cell has `echo_s`, the seconds of `main` played, and what broke.

| Night | Slew | Step | Renumber |
|---|---|---|---|
| Blackout, new time 37 ms ahead | 29.45, 33.8: `play`, `align` | 0.00, 35.3: `play`, `gaps`, `slew` | 0.36, 35.3 |
| 37 ms behind | 29.46, 4.3: `play`, `align` | 0.00, 35.3: the same | 0.36, 35.3 |
| An hour either way | 0.00, 4.3: `play` | 0.00, 35.3: the same | 0.36, 35.3 |
| Split, 2 ms of drift | 4.22, 12.3: `align` | 0.27, 12.3: `gaps`, `slew` | 0.67, 12.3 |
| Timing alone cut, 2 ms | 25.59, 37.3: `align` | 21.64, 37.3: `gaps`, `slew` | 26.30, 37.3 |

Stepping has the least echo, and far less code. But every output of the losing side moves and breaks, also those that had nothing to do with the fault:
`crowd` was 2 or 3 ms shorter on each night, which is a click in every in-ear of that field. Its `gaps` verdicts, and perhaps `play`, are partly because
the checker cannot follow a count that steps. Renumbering loses nothing, and we chose it. Its echo is the half millisecond, at most, that is left to slew.
In the last row, most of the echo is during the cut, when no design can know.

The two long cases hold every promise. On seeds 11 to 13, `echo_s` was 0.61 to 0.77 after the blackout, and 0.57 to 0.82 for the long split.

## Choices within it

- **Whole milliseconds, not whole samples.** Every audio packet begins on a millisecond, so packets, rings, scenes and the checker's ledgers keep their grid.
  The price is up to 0.5 ms to slew, which takes a second. Whole samples would take 21 ms, and we did not build that.
- **Nothing jumps inside a device.** Senders, the merge, converters and evidence use the sample clock's own count. Only the wire and the route agent see show time.
- **Every packet says its sender's renumbering.** An announcement of one agreed sample can be lost, or missed by a receiver that joins later. Twelve bytes in each
  packet cannot, and they are sent only by a device that has been renumbered.
- **An output slews by itself.** We first meant the whole device to slew if it had sounded across the fault. But one device may play a stream from each side,
  and one must move while the other must not. And a sender cannot know whether anyone beyond the fault has been playing it.
- **The same test signal goes on through a renumbering**, as a microphone would. Otherwise no recording could show that nothing was lost.

## What went wrong

- The first resampler gave each packet one fractional delay. The steps between packets were a buzz at 1 kHz, which a recording of a ramp showed and the evidence did not.
  The delay now moves with each sample.
- Between the two ends' renumberings, a timestamp was unwrapped near the new time, and one packet was lost when the jump was over 12 hours.
- A packet that was held back as too early still counted as a route's proof, so a change was acknowledged before it played.
- A route that replaced another of the same stream took its right place at once, and the output jumped. It now takes the old route's place.
- A controller took its time from a survivor 9.55 s ahead. Later scenes then overtook the ones that it had armed. A scene is now never armed before an earlier one.
- A muted output was taken to be sounding, and slewed when it could simply have begun.
- The checker first excused every gap at a device while any of its outputs slewed. A second reader found that. It now excuses only a packet that an early output missed.

## What is left

- After a renumbering, a camera's frames were off the epoch's grid until it restarted. That is [mended](bugs/bug-delay-reqs-and-the-cameras-grid.md).
- An output that begins between a repair and the clocks' meeting, on a sender that is up to 3 ms behind, cannot tell that from a delay. It plays early for that moment, and then pauses.
- `align` was judged more narrowly than it is promised. That is [mended](neighbours-in-line.md).
- The outside checker reads the sample clock, but has no rules of its own yet for a route between two times.

## Three false alarms

We first suspected the delay filter, the reference and the sample clock. All three were the checker's.

- **Seeds 80131372 and 80133199** broke `align`, by 193 and 147 µs. A device restarted on an earlier time, and its sample clock was still slewing. It
  marked every block until that had arrived. The checker matched them to the unmarked blocks of its previous life, which had the same stamps. It now
  keeps lives apart. With the marks rubbed out of the first night's evidence, it reports the same 193 µs.
- **Seed 80122918** exceeded five bounds. The devices were within 40 ns of the old leader's course. The new leader's sample clock was still
  32 µs from the time that it served, and arrived 60 ms later. It lost power 320 ms after that, too soon for the checker to read its course 250 and 500 ms on.
  The checker then reads it 125 and 250 ms on. With one device's clock moved by 600 ns in that evidence, two of its bounds count as exceeded.
