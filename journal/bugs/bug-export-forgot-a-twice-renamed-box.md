# An export forgot the box of a node that was renamed twice

**Seen.** The box `wedge` was renamed `mon` and then `side`. It would not start with an export as its `--show`, nor with the file that had been applied. A plant that was restored from the export had no place for it.

**Found by.** A tester of the operator's tools.

**Cause.** The running show keeps all of a node's names, since its box may have any of them. A file could give only two.

**Fix.** An export writes the others as `earlier_names`. A box that its file does not name goes by its disk, with a warning, if a controller has given it a place.

**Cost.** The show file has one more key, which an older build refuses. Only a node that was renamed twice gets it.

**Test.** `Revision.IsExportedWithEveryNameThatABoxMayHave`, and `test_a_box_that_its_file_no_longer_names_goes_by_its_disk`.
