# A guest cleared the active scene

**Seen.** After a guest's request, the plant named no scene, though every route was still the scene's.

**Found by.** An independent test.

**Cause.** Any request whose id ends in `-undoes-` and a recall's id counts as that recall's Undo.

**Fix.** A guest cannot recall, so she may not use such an id.

**Test.** `zone_limit_test.cpp`.

**Cost.** None.
