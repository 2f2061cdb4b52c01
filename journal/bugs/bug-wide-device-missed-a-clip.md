# A device with over 128 channels could miss a short clip

**Seen.** At 1,024 outputs, a clip of one sample was not metered on any.

**Found by.** The manual's own limit (KB50).

**Cause.** Wide devices skipped samples, to bound the cost of their meters.

**Fix.** Every sample is metered, and the stride is deleted. One at a time, that added 640,000 instructions to a turn of 1,024 outputs, where `test_turn_work.py` allows 200,000. So they are taken eight at a time, which adds 198,720.

**Cost.** While its meters are on, a device with 1,024 channels reads eight times as many samples.

**Test.** `AWideDesk.MetersAClipOfOneSampleOnEveryOutput`.
