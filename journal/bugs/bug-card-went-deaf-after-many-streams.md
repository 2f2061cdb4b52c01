# A card never used the ports of removed streams again

**Seen.** With a new stream of 64 channels for each act, the fourth was silent under a small JACK server, and the 65th with `--card`.

**Found by.** An independent test.

**Cause.** A port stays with its stream, so that the crew's wiring does, and none was ever given up.

**Fix.** As new streams come, the longest unused ports are given up, beyond 64 or as many as are in use. The driver parts them from everything, and only some time after that may a stream have them. To hand a port over at once would have sent the old microphone until it was parted, or cost each packet a check.

**Cost.** A stream that returns after two or more others must be wired again by hand, unless `--connect` or `--card` does it. A device has up to about three times the ports that it uses.

**Test.** `InputPorts.OfRemovedStreamsAreUsedAgainButOnlyOnceTheyHaveBeenParted` and `InputPorts.KeepTheirWiringForAShowThatComesBack`.
