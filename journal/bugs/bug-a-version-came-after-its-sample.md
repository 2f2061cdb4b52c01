# At ten sites, recorders stopped apart and racks changed their latency late

**Seen.** On a busy host, two takes of 215,804 samples had 220,427 and 222,545. Two racks changed their latency 2.5 s after the reply's sample.

**Found by.** An independent test.

**Cause.** The sample is written in the version, so it was chosen before the version was planned, committed and queued for every receiver. A longer lead was only a margin.

**Fix.** No box is given a version whose sample is too near. The leader [postpones it](../postponed-samples.md) by a version that needs none of that work.

**Test.** `AVersionsSample` and `APostponedCommand`, in `postponed_samples_test.cpp`.

**Cost.** Such a command takes effect later, and uses up to three more version numbers. A `pending` reply may name a sample that then moves. Other requests but mutes wait until its sample has gone out.
