# A clock stepped when its box was given another show

**Seen.** A box that had begun to send under another show's file set its clock again, by 2 to 8 µs, when a controller gave it the
right show.

**Cause.** The new node had a new timekeeper, which took the clock for one that had never been set.

**Fix.** The new timekeeper inherits the old one's timeline, and slews from there. It does not if the domain or the election
differs, since that may be another time altogether.

**Test.** `ShowEdits.ADeviceThatLeavesAnotherShowsFileDoesNotSetItsClockAgain`.

**Cost.** None.
