# A rebuilt plant forgot its former spares

**Seen.** After two replacements and a restore onto blank disks, an export from between them gave the place back to the first spare.

**Found by.** An independent test.

**Cause.** An export left out the `earlier_names` of a node that had a `box`, since a file that lists its own `box` among them means to go back to it.

**Fix.** It leaves out only that one name.

**Test.** `BoxNames.AnOldExportUndoesNoReplacementInAPlantThatWasRebuiltFromALaterOne`.
