# A stream that had two other senders returns on another microphone

**Seen.** It went from a stage box to a desk's card, then to a player, and back. The apply said nothing of its input.

**Found by.** An independent test of the last fixes.

**Cause.** A stream remembers only the last card that it left.

**Fix.** None, for lack of time. It would have to remember each.

**Cost.** None.

**Test.** `tests/bugs/two-moves-lose-a-card-input`, an expected failure.
