# An old store said `superseded` of an apply that had been acknowledged

**Seen.** `swarm --edits --stores --names --copies --replay 310000065`. Two applies were acknowledged, and the controller came back on a copy of its store in which they were pending. It called both `superseded`.

**Found by.** The swarm.

**Cause.** The show that it fetched had given a name away, so it gave up what it had queued. The devices held marks that the applies had been acknowledged, but it spoke before it had read their tables.

**Fix.** `may_have_been_acknowledged`: such a part keeps waiting while the show has the apply, and a device that may have its mark is unheard. A retry of an old apply waited so already.

**Test.** `TheSwarmFound.AnOldStoreDoesNotGiveUpAnApplyThatTheDevicesKnowAsAcknowledged`.

**Cost.** After an old store, an apply that truly failed stays `pending` while any device is away.
