# A mute did nothing while etcd had no quorum

**Seen.** With two of etcd's three members away, every controller answered a mute with 503, and the receivers played on.

**Found by.** An independent test of etcd's faults.

**Cause.** Only a leader sent early mutes, and nobody leads once the lease of 2 s has run out.

**Fix.** A controller that has no store, and knows of no leader, polls the receivers and sends them early mutes (`LeaderlessMutes`).
Those change no table, so they need no fence. A receiver holds one as it holds a dead leader's, and the next leader lists it.
The receiver checks the request's names against its own, since that controller's show may be old. A receipt stops a late copy.
An unmute takes back only the mutes that the same controller sent. The answer stays 503: with 202, a client would not look for a leader elsewhere.

**Cost.** One field in `EarlyMutes`, which earlier receivers skip, and with it the check of names. A guest's mute still needs a leader, for her zones.

**Test.** `test_leaderless_mutes.py`, by the recorded sound, at a deposed leader and at a standby.
