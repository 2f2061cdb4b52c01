# An empty store with another show's file took over a deployed plant

**Seen.** Only the controller's disk was lost, and its file had another `name`. At power-up every box joined the new show. Muted outputs sounded, `status` said PROTECTED, and the keepers' copies of the show were gone.

**Found by.** An independent test of deployments.

**Cause.** Only boxes' files counted against founding a show, and deployed boxes have none.

**Fix.** A box with no file counts by the show on its disk. The controller raises `other-show`, and waits for the right file or `corvane show keep`.

**Cost.** Moving such boxes to a new show takes that command.

**Test.** `AnotherShowsFile.*`.
