# A plant refused its own sheet, for a name that ended in a space

**Seen.** A foreign stream was called "DJ ", and the import knew no "DJ".

**Found by.** An independent test.

**Cause.** Cells are trimmed, and names are not.

**Fix.** An export gives such a stream its id, as it does for two of one name.

**Test.** `Importing.TakesItsOwnRowsForAForeignStreamWhoseNameHasSpacesAtItsEnds`.
