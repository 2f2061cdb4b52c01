# A feed of bursts waited up to 4 s to start, longer than `stream add` does

**Seen.** `stream add` ended with the feed still `timing`, in 7 runs of 18 on the fake clock. On 0.2.0 it never had.

**Found by.** CI. The test was at first made to wait longer.

**Cause.** [The fit for senders on a timer](../timers-and-rounded-timestamps.md) held a feed back until a steep slope had proved to be a rate and no ramp. The test's relay has bursts of 4.4 ms and is 0.2% slow, so that took 2.7 s. A feed escaped the wait if its first five points happened to scatter. The host's load had no part in it.

**Fix.** The wait is gone. A feed starts within 200 ppm of 48 kHz, which is right for a ramp, and takes its rate once that is proved. One that is over 1% off still does not start.
The new test found another fault, with or without the wait. A steady sender with bursts of 10 ms that was 0.4% to 0.8% slow had a gap of 70 to 80 ms, since any rise of under six bursts passed for slips. Slips make a staircase, so a rise is now compared only with its own spread. Of 120 seeds with slips one has a gap, as before.

**Test.** `SeededSenders.OfBurstsThatAreFarFromTheRateStartSoonAndPlayWhole`, and the test of `stream add` is as strict as it was.

**Cost.** Such a sender is heard for those seconds, at 48 kHz and not at its own rate.
