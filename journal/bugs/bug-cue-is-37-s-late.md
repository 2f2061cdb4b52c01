# A cue fired 37 s late under a leader that serves UTC

**Seen.** Under ptp4l with software stamps, `scene recall --at 21:30` fired at 21:30:37, and a take's time of day was 37 s early.

**Found by.** An independent test with other makers' gear.

**Cause.** Times of day took a fixed 37 s off show time, whatever the leader announced.

**Fix.** Each clock's status has its leader's UTC offset, which is zero without the PTP timescale. The API, the commands, the show log, backups and takes use it.

**Cost.** One optional field in a status, absent under TAI. A console that is open as the timescale changes shows the old offset until it is reloaded.

**Test.** `test_times_of_day_are_right_under_a_leader_that_serves_utc`.
