# One rack with the last show's disk kept a new plant silent

**Seen.** With an empty store, four blank boxes and one used rack, the show was never founded. `corvane show keep` founded it, but answered that there was no fork to end.

**Found by.** An independent test of a load-in.

**Cause.** Another show's disk counted against the controller's file, and a blank box counted for nothing. The keep was judged again once it had founded the show.

**Fix.** Blank boxes that the show names offset used disks, though not files. A tie still waits. A keep that has founded the show is committed and acknowledged.

**Cost.** If most of the boxes that are heard are blank, a controller with the wrong file takes the others too.

**Test.** `AnotherShowsFile.Takes*` and `.LeavesThemTheirShowIfOnlyHalfAreBlank`.
