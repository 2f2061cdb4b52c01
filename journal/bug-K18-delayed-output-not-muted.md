# A delayed output that is set to mute sounds on after it unlocks

**Seen.** With `mute_when_unlocked` and a delay of 5 s, an output sounded for 4.5 s after it said unlocked.

**Cause.** A block is muted when it is handed over, and then waits out its delay in the converter.

**Open.** No fix was tried. The converters would need a way to drop what they hold, with a record of that for the evidence,
the listener and the checker. `Playout::note_outage` could then report the dropped packets.

**Test.** `test_a_delayed_output_that_is_set_to_mute_falls_silent_when_it_unlocks`, which is expected to fail.
