# An exported sheet was refused beside a feed

**Seen.** A guest's stream was patched directly, and later taken in as a feed too. Every sheet with those rows was then refused, with no row named.

**Found by.** An independent test.

**Cause.** An import patches every row again, and the check of clocks took each for a new route.

**Fix.** That check passes a row whose outputs play that source already. A new such row is refused by its number.

**Test.** `ASheet.MayRepeatAForeignRouteThatTheShowNowTakesInAndNamesTheRowOfANewOne`.

**Cost.** None.
