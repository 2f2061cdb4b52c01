# A device with over 128 channels could miss a short clip

**Seen.** At 1,024 outputs, a clip of one sample was not metered on any.

**Found by.** The manual's own limit (KB50).

**Cause.** Wide devices skipped samples, to bound the cost of their meters.

**Fix.** Every sample is metered, and the stride is deleted.

**Cost.** While its meters are on, a device with 1,024 channels reads eight times as many samples.

**Test.** `AWideDesk.MetersAClipOfOneSampleOnEveryOutput`.
