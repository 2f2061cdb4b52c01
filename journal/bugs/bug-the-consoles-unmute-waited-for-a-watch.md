# The console's unmute waited for a Watch on another rack

**Seen.** While a Watch was put off with a 503, Unmute all was never sent.

**Found by.** An independent test of [the fix that made it](bug-the-consoles-unmute-overtook-its-gain.md).

**Cause.** An unmute waited for every earlier change of its outputs.

**Fix.** It does not wait for a watch, a lock, a label, or the saving or deleting of a scene.

**Cost.** Unmute all still waits for a gain, a polarity, a tone or a patch that is put off on any rack. An unmute of other outputs does not.

**Test.** `test_an_unmute_does_not_wait_for_a_watch`.
