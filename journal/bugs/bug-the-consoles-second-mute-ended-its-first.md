# With no leader, the console's second mute ended its first

**Seen.** The first was never saved, so that rack sounded after a restart.

**Found by.** An independent test of standbys.

**Cause.** Mutes keep their order, and with no leader none is accepted, so each made way for the next.

**Fix.** The order of two mutes does not matter, so both go on trying. Nor does that of a mute and an unmute of other outputs.

**Cost.** An unmute ends the tries of an earlier mute of any of its outputs. The rest of that mute stays unsaved, and the console says that it was not acknowledged.

**Test.** `test_both_of_the_consoles_mutes_are_saved_when_etcds_quorum_returns`, and `test_the_consoles_mute_is_saved_though_another_rack_was_unmuted_meanwhile`.
