# A starved sender spent its time on packets that were already too late

**Seen.** A sender that took about 1 ms for each datagram left its receivers almost silent.

**Cause.** It judged its packets by the time at which its turn began, and skipped only to the oldest that was not yet due. Being slower than its stream, it stayed there.

**Fix.** A sender that is behind reads the clock before each packet. Each time that a packet turns out to be too late it skips twice as far, up to half the latency.

**Test.** `Sender.ThatIsTooSlowForItsStreamSpendsItsTimeOnPacketsThatCanBePlayed`.

**Cost.** A reading of the clock for each packet that is over a quarter of the latency behind. Nothing changes in the sim, where a turn takes no time.

**Checked.** An independent reader stalled a sender once, for up to 97 ms of 100, and it skipped nothing: `Sender.ThatStallsOnceForLessThanItsLatencySkipsNothing`.
It gives up packets that might have been in time only after one has been too late. A delayed output loses nothing by that, since its deadline is the same.
