# An unchanged sheet split a stereo route that had one side locked

**Seen.** The import listed no change, and `route list` then had two mono routes. A later swap of the route moved only one side.

**Found by.** An independent test of sheets.

**Cause.** A sheet cannot name a locked output, so it patches the other side alone. Every patch began a new route at its first output, and ended one at its last.

**Fix.** At the receiver, an output stays joined to a locked neighbour while they still play neighbouring channels. The checker's model has the same rule.
Leaving the row out of the request [had lost rows](bug-sheet-was-misread.md), so the expected failure that asked for an empty patch was replaced.

**Cost.** None measured: it is not on the media path. A rack of `f7a7247f` still splits the route.

**Test.** `Settings.ARouteStaysWholeIfItsUnlockedSideIsPatchedAsItIs`.
