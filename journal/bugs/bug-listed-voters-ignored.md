# An apply acknowledged a listing's voters, and ignored them

**Seen.** A file whose `voter` lines were just what a rule would choose was acknowledged, though the plant kept other voters.

**Cause.** `corvane plan --listed` wrote those lines on every clock, so an apply took them for nobody's wish.

**Fix.** A listing has only the `voter` lines of its file. An apply grants or refuses every one.

**Test.** `Voters.ThatAListingNamesAreNeverAcceptedAndIgnored`.

**Cost.** An older listing whose voters are not the plant's is refused until those lines are deleted.
