# A desk's evidence lasted eleven hours

**Seen.** A desk with 104 routes filled its 64 MiB in about 11 hours, and a festival lasts three nights.

**Found by.** An independent test.

**Cause.** The room was the same for every node, and each route writes a line a second so that a kill loses little. The files are packed already.

**Fix.** Unless `--evidence-mib` is given, segments of the last 80 hours stay, while they take under a quarter of the room that the disk would have without them.

**Test.** `ARotatingLog.OutgrowsItsSizeToKeepItsLeastTimeAndNoMore`.

**Cost.** Such a desk takes about 470 MiB, and one of 448 routes 2 GiB.
