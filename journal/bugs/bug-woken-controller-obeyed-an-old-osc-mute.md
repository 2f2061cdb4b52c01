# A controller that woke obeyed an old OSC mute

**Seen.** A desk muted a rack through both controllers, one of which was paused, and the crew unmuted it. The paused one woke and muted it again, with no line in the log.

**Found by.** An independent test of the clients and connectors.

**Cause.** The fix for mutes with no leader. A controller that has just woken knows no leader, and an OSC packet has no id or date.

**Fix.** Only a leader acts on a packet that has lain in the socket for over a second. The kernel's stamp gives its age.
Our first fix dropped such a packet unless another leader was known. An independent test showed that a stalled leader then lost every command, with no reply.

**Cost.** A lone controller on etcd that was paused past its lease drops such a mute too, with no reply. A mute and an unmute within the pause's last second can still be undone.

**Test.** `test_osc_pauses.py`.
