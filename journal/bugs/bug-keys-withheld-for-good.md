# A controller withheld new keys for good, and the plant had no time

**Seen.** `swarm --edits --keys --stores --splits --copies --armed --replay 88100261`. Most disks were lost with the store, and spares took the empty places.
The nodes ended with different keys, no device followed the grandmaster, and nothing played again.

**Cause.** New keys [wait until most nodes are heard](bug-apply-that-most-nodes-missed.md). After a lost store, nodes with empty disks count only once all are heard.
That count was not made again when an apply placed a spare, and one dead node kept it short for ever. Nor was there a way out while most racks were off.

**Fix.** The count is made again when an apply is acknowledged. And keys go out once this leader has acknowledged an apply that does more than place spares,
since that version outranks any other, and so says who is in the show.

**Test.** `plant.ShowEdits.AfterMostDisksAreLostWithTheStoreAnAcknowledgedApplyLetsNewKeysOut` and `WithHalfOfThePlantOffAnApplyThatSaysSoLetsNewKeysOut`.

**Cost.** None. Without such an apply, keys still wait for most nodes.
