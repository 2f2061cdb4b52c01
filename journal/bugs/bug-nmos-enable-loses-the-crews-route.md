# Disabling and enabling an NMOS receiver lost the crew's delay and channel

**Seen.** One delayed channel came back as the whole stream with no delay, over the neighbour's route.

**Found by.** A tester of the clients and connectors, on real processes.

**Cause.** Both were taken from the live route, and there was none.

**Fix.** The controller remembers the route that a client disabled, until that output is patched again.

**Test.** `test_a_receiver_that_is_disabled_and_enabled_again_has_the_crews_channel_and_delay`.

**Cost.** It is in memory only. After a restart the client has to stage the stream afresh, and gets a new route.

**Checked.** A tester of this fix found that `/staged` kept the stream of the last activation through a crew's patch, and enabling brought that back. It now follows the patch, unless a client has staged something since: `test_enabling_a_receiver_again_plays_what_the_crew_patched_last`.
