# A GStreamer cue lost its start

**Seen.** 18 to 30 ms after a seek, up to 54 ms after a stop and an immediate start, and 10 ms after a Matroska file in a playlist.

**Found by.** Independent tests of the plug-in.

**Cause.** The sink hands sound over ahead of its time, and cut from a new cue whatever overlapped that.

**Fix.** A sink finishes its preroll only once new sound would come after the old. The pipeline chooses its base time after that, so all its sinks stay together, as they would not if each moved its own sound. A discontinuity that is up to 40 ms early goes on from the last sample.

**Cost.** A seek or a pause takes up to one buffer longer. A playlist whose cues overlap can run up to 40 ms late, and is then cut back.

**Test.** `test_a_cue_that_is_begun_again_as_it_plays_keeps_its_start` and `test_a_cue_that_begins_a_little_before_the_last_has_ended_keeps_its_start`.
