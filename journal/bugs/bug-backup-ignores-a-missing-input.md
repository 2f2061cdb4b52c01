# A backup source did not take over from a stream that lacked some inputs

**Seen.** An output was silent because its card input was missing, though its backup source arrived whole.

**Found by.** An independent test of sound cards. [The first fix](bug-missing-input-is-sent-as-silence.md) left it.

**Cause.** Such a stream is still sent, and nothing told a receiver that some of its zeros were no sound.

**Fix.** While channels are missing, each packet names them in a pair of contributing sources, 16 channels at a time. PipeWire and older builds step over that.
A route that uses one of them fails over 20 ms later, once its backup arrives with all of the route's channels. Any other route stays.

**Cost.** Those 20 ms of silence are no gap: the `input` alarm is their report. A packet with no room for 8 more bytes does not tell. The packet tag covers the number of contributing sources, but not these bits.
A route with a backup reads each packet's list of sources. That was not timed.

**Test.** `ABackupSource.IsSelectedIfTheFirstLacksAnInput*`, `ThatIsAwayLeaves*` and `test_a_backup_takes_over_from_a_stream_that_lacks_one_of_its_inputs`.

That left [a revert](bug-revert-to-a-missing-input-cut-the-sound.md).
