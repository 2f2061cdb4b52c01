# An export could not be applied from the crew's machine

**Seen.** `show apply` of a fresh export failed with "there is no file /etc/corvane/mix.wav".

**Found by.** An independent test.

**Cause.** An export names each WAV by its path at the controller, and the command opened it.

**Fix.** If a whole path is missing here, the command accepts it when the plant plays that file, and otherwise checks the crew's original beside the show.

**Test.** `test_an_export_needs_no_copy_of_a_wav_that_the_plant_plays`.

**Cost.** One more request, only then.
