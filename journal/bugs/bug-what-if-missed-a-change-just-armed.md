# `what-if` missed a change that had just been armed

**Seen.** `/armed` listed the change, and `what-if` said that nothing would go silent if its sender were switched off.

**Found by.** Its own test, which failed once on a loaded host.

**Cause.** The answer came from the last survey, which is taken only now and then.

**Fix.** Each question fetches the present cues from the leader.

**Cost.** One listing of the devices for each question.

**Test.** `test_what_if_considers_a_change_that_is_armed`, which now asks straight after the arming.
