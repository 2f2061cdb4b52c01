# The console's unmute overtook the gain before it

**Seen.** A muted output was turned down by 40 dB and then unmuted, as the controller restarted. It sounded at full level until the gain was sent again.

**Found by.** An independent test of the clients.

**Cause.** Mutes, other settings and patches each kept their order only among themselves.

**Fix.** Any change waits for the earlier ones of the same outputs. A mute waits only for unmutes. An unmute that would make a later mute wait for something else is dropped, or sent at once if it may be on its way already.

**Cost.** An unmute, a gain or a tone waits until an earlier patch, recall or restore has been accepted. With no leader an unmute waits for none of those, since it takes back only an unsaved mute.

**Test.** `test_an_unmute_waits_for_a_gain_that_has_to_be_sent_again_and_a_mute_for_neither`.
