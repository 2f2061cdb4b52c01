# A zone behind a `#` was still granted

**Seen.** `zone=stage #,pa` left a guest the PA, and took the stage.

**Found by.** An independent test.

**Cause.** A zone's name may have spaces and a `#`, so the list is the rest of the line.

**Fix.** A comma after a `#` is a mistake, and is named. To cut the line there would have given `stage` to a guest of `stage #2`.

**Test.** `TokenFile.WithAMistakeLeavesEachHolderTheLesserOfItsOldAndNewRights`.
