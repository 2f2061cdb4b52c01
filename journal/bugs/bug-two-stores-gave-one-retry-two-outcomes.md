# Two stores gave one retry two outcomes

**Seen.** A request was `acknowledged` or `refused`. A second store, or an older copy of the same one, later said `superseded`.

**Found by.** The swarm, seeds 570002460, 580002022, 580001437, 553000425, 580002162 and 550006425. [They are traced here](../changed-outcomes-traced.md).

**Cause.** Each store works an outcome out from the receipts that it has seen, and from its own doubts. After a loss those differ.
A store in doubt already waited for the keepers, but only `superseded` was left there for it to find.

**Fix.** The keepers save the outcome of every request that may have been in another store: a retry at a store that has gone back or has never met them, a request that an old store had open, and any retry that is refused.
If most of them had been heard and were away again, the outcome was at first told without them. That is [now so](../sorting-failed-nights.md#the-nights-that-the-eight-causes-left) only for a store in no doubt. These receipts count with the refusals, so they push out no apply's.

**Cost.** One round of the keepers before such an answer. If they go away within that round, or the leader changes while they are away, it is `pending` until they return.
Another store that reads the outcome from them lists no receivers for it, [unless it succeeded](bug-a-recorded-retry-skipped-a-rack.md). In seeds 590200042 and 590300072 the checker then read `mute *` by that store's show. It now holds such an outcome to the receivers of the earlier tries, and of the outcome that it repeats.

**Test.** `WithKeepersAway.ARetrys*`, and `test_check_retries.py` for the checker.

The outcome of a first try is still only in the store and at its receivers: `outcome-changes-with-both-copies-lost`.
