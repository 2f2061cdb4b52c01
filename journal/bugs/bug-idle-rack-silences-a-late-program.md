# An idle rack with a short latency silenced a late program everywhere

**Seen.** A program wrote 100 ms late to an amplifier at 400 ms, which played nothing. Another rack had no route, and a latency of 60 ms.

**Found by.** An independent test of the library.

**Cause.** A sender skips what is too late for the shortest latency, so that a backlog never holds up the PA. It skipped to packets that the program had yet to write, again and again.

**Fix.** While all that a program has written is too late for the shortest latency, its sender goes by the longest. A program that catches up is skipped to at once, as before.

**Cost.** Two more calls in each turn of a stream from a card or a program.

**Test.** `SkippedPackets.NoneAreSkippedForAProgramThatIsTooLateForTheShortestLatencyAnyway`.
