# An armed patch counted down, and vanished at a lock

**Seen.** Its output was locked after it was armed. The list said "armed" until its time, and then nothing.

**Found by.** An independent test of the console.

**Cause.** Nothing tried the cue against the locks before its time. The page never read its outcome, and its show log left out reasons.

**Fix.** `/armed` and `corvane armed list` give the locks in its way. Afterwards each open page says why it did not fire, and so does the show log.

**Cost.** Listing runs a receiver's armed cues on a copy, if it has a locked output.

**Test.** `test_an_armed_patch_says_that_a_lock_will_stop_it`, and `test_an_armed_patch_that_a_lock_stopped_says_why_with_every_view`.
