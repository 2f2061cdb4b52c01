# After a lost store, one disk from another show of the same name replaced the plant's show

**Seen.** One rack had a disk from an earlier show with the same name and its own `id`. An empty store heard it first and took its show, and an acknowledged route was lost.
And where a show had been renamed twice, a rack with an empty disk that was served before the others came stayed in the file's show, silent, and held up applies.

**Found by.** A reviewer of the fix for [a show that was renamed twice](bug-renamed-show-is-lost-with-the-store.md), which made both.

**Cause.** That fix let a provisional show give way to any show of its name, on one node's word. The controller then changed its uid, and the nodes that it had served did not.

**Fix.** It is undone, and a controller never changes its show's uid. The apply that would part a file from its show's uid is refused instead.

**Cost.** See that page. Reports no longer carry the show's name.

**Test.** `ShowEdits.OneDiskFromAnotherShowOfTheSameNameDoesNotReplaceTheShowAfterALostStore`.
