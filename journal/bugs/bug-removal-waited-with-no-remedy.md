# An apply waited for a removed rack, and named no remedy

**Seen.** "It has not saved its removal yet", for ever, while the box was in reach and listed as free.

**Found by.** The swarm (581000699 at `e5dcdfcc`).

**Cause.** The box ran a first version that another store had founded, so it was on a fork and was sent nothing. The reply usually advises `corvane show keep` then. By reading, this box had missed the night's change of keys, and a box with a retired key and no place does not count as a fork.

**Fix.** The reply says to switch it off and to name it with `--switched-off`, which works whatever it runs.

**Test.** `ARemovedRackOnAFork.CanBeSwitchedOffAsTheReplyAdvises`, and `ARemovedRacksBox.*` for the other disks that it may return with. None of them retires a key.

**Cost.** None.
