# Slow pictures in bursts kept a faultless show failing

**Seen.** A stream of 2 pictures a second with `pacing = "burst"` gave the verdict `failing` all night, with no gap.

**Found by.** A tester of time and sound, on real processes.

**Cause.** A stream counted as arriving only for 150 ms after its last packet.

**Fix.** Pictures count for a picture and a half, if that is longer.

**Test.** `Alarms.SlowPicturesThatComeInBurstsAreProtected`.

**Cost.** The loss of such a stream shows in its route's standing that much later.
