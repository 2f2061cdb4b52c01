# An audio sink ended its pipeline beside a camera of one picture a second

**Seen.** In about half of the starts, with "the device can no longer send".

**Found by.** An independent test.

**Cause.** Sound waits up to two pictures for the camera's grid, and the sink gave up after a second.

**Fix.** It waits that much longer.

**Cost.** None.

**Test.** `test_sound_waits_for_pictures_that_are_a_second_apart`.
