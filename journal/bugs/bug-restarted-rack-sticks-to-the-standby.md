# A restarted rack reported only to a controller that stood by

**Seen.** A laptop ran the show's one controller on a store of its own, and stood by. After some restarts a rack played on, but obeyed no mute or patch.

**Found by.** An independent test of the operator's tools.

**Cause.** Both machines sent beacons under one uid. A node keeps the first address that it hears for a uid, for as long as beacons come from there.

**Fix.** A controller that stands by, or has no store open, sends the nodes no beacon while it hears a namesake that has a store open. Nodes move to the leader within 1.2 s and one beacon. No message changes, so it mends nodes of the last release too.

**Cost.** Such a standby hears no node, and is found by them only when it takes over.

**Test.** `test_two_stores.py`, which lets the rack hear the standby first. It also has the standby take over. Two namesakes on one etcd were not tested.
