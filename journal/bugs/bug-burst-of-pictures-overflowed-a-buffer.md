# An acknowledged route of video spoilt its neighbour's pictures

**Seen.** Two cameras on 10G sent with `pacing = "burst"`. Once the second was routed to a wall on 1G, which was then 31% full, nearly every picture of both was damaged.

**Found by.** A reader of the code, and then the sim.

**Cause.** Admission counted rates, and not what a buffer must hold.

**Fix.** It refuses a stream of video that would share a link with another, if their bursts, less what the link carries meanwhile, exceed the buffer.

**Cost.** A swap counts the old stream and the new, so one between two large bursts needs a removal first. A file's own routes still get only `plan`'s warning.

**Test.** `SharedLinks.APictureWhoseBurstWouldOverflowABufferBesideAnotherIsRefused`.
