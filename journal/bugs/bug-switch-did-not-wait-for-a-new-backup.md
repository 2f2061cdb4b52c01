# A switch missed the first packet of a new backup, and a revert its sample

**Seen.** A route whose first source was dead lost one packet as it was given a backup. A revert switched 1 ms after its sample, when the failover came in the 60 ms before it.

**Found by.** The swarm (560002114, 560006122, 560006455, 560008084, 560009057, 560004410).

**Cause.** A switch waited only for the selected source to arrive. And no patch could follow one for a cue until that sample had passed.

**Fix.** A switch also waits for the new backup of a route whose selected source has stopped. A table that changes under a patched cue is patched again for the same sample.

**Cost.** Such a backup that is dead too holds the switch up for 100 ms.

**Test.** `test_a_new_backup_of_a_dead_source_loses_no_packet` and `test_a_revert_keeps_its_sample_though_the_failover_comes_just_before_it`.
