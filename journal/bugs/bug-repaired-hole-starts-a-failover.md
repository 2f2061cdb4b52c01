# A hole that a trunk repaired started a failover

**Seen.** A glitch of 20 ms on both networks moved a route to its backup for good, though every packet was repaired in time.

**Found by.** A review.

**Cause.** A hole that both legs had gone past was taken to be final. On a trunk new data goes ahead of repairs.

**Fix.** A device behind a machine's switch waits for the hole's deadline. It knows that from its wake grid.

**Test.** `ABackupSource.BehindTrunksIsSelectedOnlyIfNoRepairFillsTheHoleInTime`.

**Cost.** There, a first source that returns after a true hole plays again until that deadline, which is one more cut. A show whose shortest latency is under 24 ms has no grid, and does not wait.
