# Every mute waited for a dead standby

**Seen.** With the first controller of `--controller` off, each mute was 0.8 s late.

**Found by.** An independent test.

**Cause.** The command line asked the controllers in turn.

**Fix.** A mute goes to all at once, and the command goes on with the first that leads. The console sends its mutes to the other controllers too.

**Test.** `test_a_mute_goes_to_every_controller_before_any_has_answered`.

**Cost.** A thread and a connection for each controller.
