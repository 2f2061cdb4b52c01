# With no leader, the console's second mute ended its first

**Seen.** The first was never saved, so that rack sounded after a restart.

**Found by.** An independent test of standbys.

**Cause.** Mutes keep their order, and with no leader none is accepted, so each made way for the next.

**Fix.** The order of two such mutes does not matter, so both go on trying.

**Cost.** An unmute still ends the tries of every earlier mute, whatever its outputs. Those stay unsaved.

**Test.** `test_both_of_the_consoles_mutes_are_saved_when_etcds_quorum_returns`.
