# The show log lost what happened while its disk was full

**Seen.** Gaps during some seconds of a full disk never reached the file, and nothing marked the hole.

**Found by.** An independent test of the connectors.

**Cause.** A line was given up at its first failed write. Lines that found the queue full were dropped uncounted too.

**Fix.** `ShowLogWriter` tries a line again every 250 ms, and later lines wait behind it. Beyond 8,192, an `entries-lost` line counts the dropped ones. `RotatingFile` takes back half a line.
These replace spdlog's queue and rotating sink, which cannot try again without a later line, and which empties the file when a rename fails.

**Cost.** Lines that still wait when the controller stops are lost, which its own log says. No alarm is raised.

**Test.** `AShowLogOnAFullDisk.*` and `ShowLog.KeepsEightFilesInOrder`.
