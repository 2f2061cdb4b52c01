# A scene split when the leader died while arming it

**Seen.** The leader lost its power 4 ms into a recall. 48 amplifiers switched on the scene's sample, and 27 more 2.17 s later,
under the standby. The reply named the late ones.

**Cause.** The cues leave one by one, and a receiver that had its cue needed nothing more. The standby takes over after the sample.

**Fix.** A table with a cue or a withdrawal for the next 10 s belongs to a batch. Its receiver holds it aside, in memory, until one
multicast datagram releases the batch (`CueBatch`). A new leader's first directive drops what is held aside, so its roll call finds
either all armed or none, and gives those one new sample. The tables keep their format.

No design helps a receiver that loses the leader's last datagram on both networks. It cannot tell that night from one in which the
datagram was never sent, and it must switch in the first and not in the second. It waits, switches late, and is named.

**Test.** `ManyRacks.*`, and `test_scene_under_failover.py`.

**Cost.** A scene's receivers join their streams one round trip later, or 25 ms later if one has just gone. Its sample is no later.
Each scene sends one datagram to 224.0.0.200, which every device now joins. Devices of an older build take their tables at once.

**Checked.** An independent reader lost the release at one receiver, and replayed old ones of the same leader and of an earlier one (`Releases.*`). That held,
and so did 30 moments of death on three tiers of switches during a change of keys. On native nodes behind two bridges, tables took effect 3 ms after the request.
It [broke](bug-scene-behind-an-edit-missed-the-release.md) where one receiver had the scene behind an edit that waited.
