# With no leader, a standby could not mute a spare, and neither a guest nor the console could mute

**Seen.** While etcd had no quorum, a controller that had never led answered "being sent", and the spare played on. `alarm list` failed, and the console's buttons were disabled.

**Found by.** A review of [the fix](bug-no-mute-without-etcds-quorum.md) that sends such mutes.

**Cause.** A standby had only its file, so it knew neither the boxes nor the zones. In the console a mute that is never accepted held back every later one.

**Fix.** A standby reads each new record of the leader's log, and takes the show from it. A guest's zones are checked against that show, and a rack that runs a later version is left out.
`/alarms` gives one alarm with its 503, so a client still looks for a leader first. In the console, a later mute or unmute ends the retries of the earlier, and an unmute is sent only once.

**Cost.** A standby reads the store once for each leader, and asks for more ten times a second. A controller that *starts* with no quorum [reads a surviving member](bug-a-controller-that-started-without-a-quorum-missed-spares.md).

**Test.** `test_leaderless_mutes.py`, and `leaderless_mutes_test.cpp`.
