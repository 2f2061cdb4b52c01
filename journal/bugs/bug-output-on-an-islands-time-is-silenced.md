# An output that took an island's time was silenced

**Seen.** In a stock election, a field lost its timing, and its grandmaster restarted 50 ms ahead and was told to `found`. An amplifier took that time, and fell silent 1.2 s later.
Its sender was still locked on the old time, and every packet came in time for the old place.

**Found by.** A reviewer of the fix for [a late output behind a delay](bug-late-output-behind-a-delay.md).

**Cause.** A receiver with no quorum took a sender with one to be on its own time, since a clock leaves a time only for one that had a quorum more recently. A stock election takes any confirmed time.

**Fix.** A clock notes when it takes another founding's time that the show's election would have refused as stale. Until a quorum answers that time, the receiver draws no such conclusion.

**Cost.** Such an output plays on, late and marked, as it did before that fix.

**Test.** `ALateOutput.PlaysOnIfAStockElectionGaveItAnIslandsTimeAndItsSenderKeptTheQuorums`.
