# An apply made by consent undid an acknowledged version

**Seen.** The store was lost while most nodes were off. An apply with `--remove-routes` was acknowledged on the word of a few nodes with empty disks.
When the rest came back it overwrote their later show, with its routes, and in `swarm --edits --keys --stores --replay 404400785` with an acknowledged `box replace`.

**Cause.** A new store asked for no quorum. An old one asked for half of the nodes, and the other half could hold the later version.

**Fix.** An apply that is taken before most nodes are heard is acknowledged only once more than half have saved it. One of those has any version that
was acknowledged, and the apply then gives way to that. Consent still puts the apply in force at once.

**Test.** `plant.ShowEdits.ConsentOnAStoreThatHasNotHeardMostNodesUndoesNoAcknowledgedVersion` and `AnApplyOnANewPlantThatIsMostlyOffIsAcknowledgedOnceTheCrewSaysSo`.

**Cost.** On a new plant with half of its nodes or more still off, an apply is `pending` unless it has `--switched-off`.

**Checked.** With `--switched-off` the apply still overrules the later version, and a spare that had lost its disk lost its place with that. Now, while a box with no place
has been heard, the leader fetches each overruled version once for its spares (`ShowEdits.AnApplyThatOverrulesTheUnheardNodesKeepsThePlaceOfASpareThatHasLostItsDisk`).
If no node has a copy, that holds up settings for 1.2 s.
