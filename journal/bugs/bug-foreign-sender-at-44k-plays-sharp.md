# A foreign sender that restarted at 44.1 kHz was played 8.8% sharp

**Seen.** ffmpeg came back on the same group at another rate, and its tone of 1,000 Hz sounded at 1,088 Hz, with slips.

**Found by.** A tester of the clients and connectors, on real processes.

**Cause.** A packet's bytes agree with its timestamps at any rate.

**Fix.** The receiver times a sender that has its own clock. After three half seconds in a row that each drift by over 20 ms, it is silent with a `wrong-stream` gap.

**Test.** `ForeignSenders.AnotherSampleRateIsSoonSilentAndTheRightOnePlaysAgain`. [A later fix](bug-foreign-rate-found-late-or-never.md) is quicker.

**Cost.** The wrong rate still sounds for its first 2 s: holding every new sender back until it has been timed would silence honest ones. A sender that falls steadily behind by 4% is silenced too.

**Checked.** A tester of this fix found that it silenced an honest sender that caught up at 5% after a stall. The sender must now have slipped too, and a fast one must be 40% fast: `ForeignSenders.OneThatCatchesUpAfterAStallIsNotTakenForAnotherRate`. At a long latency, the wrong rate therefore sounds until its first slip.
