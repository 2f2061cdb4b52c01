# A zone that was commented out after a tab was still granted

**Seen.** `zone=stage #,pa` was refused, but with a tab before the `#`, or with nothing, the guest kept the PA.

**Found by.** An independent test.

**Cause.** [The check](bug-commented-zone-was-granted.md) looked only for a space before the `#`.

**Fix.** It also looks for a tab before it, and for a comma on either side.

**Test.** `TokenFile.WithAMistakeLeavesEachHolderTheLesserOfItsOldAndNewRights`.

**Cost.** A zone whose name begins or ends with `#` must come last in the list.
