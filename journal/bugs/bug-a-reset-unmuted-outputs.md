# `show reset` cleared mutes and gains

**Seen.** A muted output played the file's route at full level after a reset. Nothing said so, and the export had no settings.

**Found by.** A reading of the code, during an independent test of resets.

**Cause.** A reset emptied the table's pages of outputs, which hold the settings as well as the routes.

**Fix.** The settings are carried into the new table. The checker's model does likewise.

**Cost.** A crew that wants them cleared must do so itself.

**Test.** `EndedFork.AResetLeavesTheOutputsSettings`.
