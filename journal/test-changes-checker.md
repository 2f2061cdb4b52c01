# Review of the changes to the checker's rules for moving outputs, and of four false verdicts

By a reader who did not write them.

| Change | Verdict |
|---|---|
| `play` allows a displaced output the distance and 2 ms, once | **Too lax, and tightened.** A planted gap of 100 packets just after the move passed, and so did a small one before it. All the gaps around a move now share one allowance, and a late output has it only for its skip. `test_an_output_that_moves_has_that_allowance_only_once` |
| `play` no longer allows for a slewing output; `align` gives 2 s, and not the time to slew | Stricter |
| The tests of a slewing output, in `test_two_times.py` and `alignment_test.cpp` | Rightly replaced, since no output slews. The new ones count the skipped and silent samples in the recording |
| The planted output that had not sounded before, in `test_an_output_has_only_the_time_to_slew...` | Dropped, and since [restored](test-changes-second-reading.md) |
| K14, T20 | Stricter |
| W12: two routes may each report a packet that they share | Right. A third report is still caught |
| R16: a change that is acknowledged before its true time is held to show time | Right: such nights had no verdict before. Any route of that receiver which starts or stops late enough satisfies it, which is a little wide |

The same reader made two changes that pass more nights, and that nobody else has reviewed:

- A gap that lies in a route which had ended is booked to that route, though its successor has moved since. Before, it was called both unreported and reported twice. Each gap must still be reported exactly once.
- [W10](bugs/bug-W10-checker-takes-minutes.md).
