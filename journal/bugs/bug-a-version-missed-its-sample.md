# A change of latency, and a take's end, came after their sample

**Seen.** At ten sites racks changed their latency 1 to 4 s late, and recorders stopped apart.

**Found by.** An independent test.

**Cause.** The sample is part of the version, and was a fixed 0.6 or 0.7 s ahead, whatever the version took to make and send. Meanwhile the controller surveyed the plant, and looked at every receiver's part every 5 ms.

**Fix.** The edit is linear, the lead grows with the plant to 1.8 s, and reads wait while a version is on its way. That is a margin and no proof: see [the decision](../edits-at-scale.md).

**Test.** `AVersionsLead` in `deadlines_test.cpp`, and `test_request_work.py`.

**Cost.** Beyond three Stenholts, `record`, `playback` and a change of latency act later.
