# A restore brought a removed rack back on a box that had been replaced

**Seen.** A backup knew amp's first spare. A second replaced that, and then a file left amp out. After the restore, the first spare played on the bench, and the loudspeaker was silent.

**Found by.** An independent test of sheets and backups, on installed nodes.

**Cause.** Only nodes in the running show were asked whether they had a later spare. A returning one kept its saved `box`.

**Fix.** If this plant has ever given the removed node's place to a spare, the node returns on its last box, with that one's addresses.
It returns as a new node, which has no record of a replacement, so a second restore would have undone this. Running nodes are therefore compared with their removed selves too.

**Cost.** The saved box still gets the place if the backup gives the last one to another node.

**Test.** `ARestore.BringsBackARemovedNodeOnItsLastSpareAndLeavesItThere`.
