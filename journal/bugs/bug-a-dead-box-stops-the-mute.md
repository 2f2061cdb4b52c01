# Labels beside a dead box stopped every recall and every mute

**Seen.** With one box off, 1,000 labels for another stopped all recalls, and 2,000 stopped `output mute '*'`: "wedge has 1000 requests pending already".

**Found by.** An independent test of the controller under strain.

**Cause.** Each version of the show was queued for the absent box, and counted as a request. 2,000 different mutes did the same, since only an exact repeat could be dropped.

**Fix.** Versions are not counted, and of those in a row that say the same of a receiver only the first and the last are kept. A mute is always taken.
A full mailbox drops at once all its mutes whose outputs are set again later, but for the newer half, or 128. Sparing a fixed 128 entries stopped the recalls once 872 others could not be dropped.
Dropping one at a time cost a new outlook for each: 1.8 s for 1,024 outputs.

**Cost.** Many old pending mutes or recalls for an absent box turn `unavailable` together, where they did so one by one.

**Test.** `BesideADeadRack` in `full_mailboxes_test.cpp`.
