# An unmute sounded the old sender of a stream that an apply had moved

**Seen.** An output with a delay of 2 s was muted, its stream was given another `from`, and it was unmuted. The old desk sounded for 1.9 s.

**Found by.** An independent test of racks.

**Cause.** [A level waits for a lost source](bug-level-rises-over-a-lost-source.md), but a source was known by its stream and channel, which a move keeps. The checker had the same rule.

**Fix.** Both also go by the sender. A rack notes the move as its table changes, since it may hear the apply and the unmute together.
An apply that gives a stream other card inputs or another WAV on the same sender still counts as the same source.

**Cost.** An unmute or a higher gain just after a move waits for the latency and the delay.

**Test.** `test_an_unmute_waits_for_the_old_sender_of_a_moved_stream`.
