# An output that fell silent played samples again in a later place

**Seen.** On a starved host, with one leg most of a second behind the other, an amplifier played three packets twice. Its sender had been renumbered by 5 ms.

**Cause.** An output that moves while it sounds skips what it has played. One that had fallen silent first only paused for 2 ms, so late copies of its last packets fitted the new place.

**Fix.** A silent output skips them too, unless the sender's count is from so long before that the sender must have restarted.

**Test.** `TwoTimes.AnOutputThatFellSilentRepeatsNothingWhenItBeginsAgainInALaterPlace`.

**Cost.** None.
