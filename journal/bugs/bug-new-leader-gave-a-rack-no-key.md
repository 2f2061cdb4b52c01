# A new leader never gave the key to a rack that had missed a retirement

**Seen.** A rack was cut off while its key was retired, and another controller took over. When the cut ended, the rack stayed unlocked and silent, and took no request, until it was restarted.

**Found by.** The swarm (553000133).

**Cause.** An update of the keys must name the life in the rack's status. A confirmed rack sends that only to its last leader, or to a controller that polls it. The new leader would poll only under the new key, which the rack lacked.

**Fix.** A leader that hands out keys answers such a rack's status report with an empty poll under the rack's own key. A removed box gets none.

**Cost.** Two datagrams a second, while a rack has only a retired key.

**Test.** `test_a_new_leader_gives_the_key_to_a_rack_that_missed_the_retirement_of_its_own`.
