# A delayed output that is set to mute sounded on after it unlocked

**Seen.** With `mute_when_unlocked` and a delay of 5 s, an output sounded for 4.5 s after it said unlocked.

**Cause.** A block was muted when it was handed over, and then waited out its delay in the converter. The checker took the device's status for the output's mark.

**Fix.** The converters, and the bridge to a sound card, are muted for as long as the device is unlocked. What they held for that time is reported as `muted` gaps,
also for a route that has ended but still sounds. The checker holds such a device to silence.

**Test.** `test_a_delayed_output_that_is_set_to_mute_falls_silent_when_it_unlocks`, which also tries the checker;
`Merge.WhatWasMutedAsItFiredIsAGapEvenAfterItsRouteHasGone` and `ACardThatIsMuted.*`.

**Cost.** A new record, `muted`. A delayed output is silent twice for one loss of lock: then, and again when what came meanwhile should fire.
A display's merge now lasts for its delay too. A frozen device mutes nothing until it thaws.

**Checked.** An independent reader set every device to mute, with delays of up to 5.9 s, in 240 random nights (`--harsh`, `--meet blackout`, `--edits --latency --armed`). The checker found nothing; it held.
A frozen device still sounds what it held, but it has not said unlocked either.
