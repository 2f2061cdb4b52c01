# A file that kept its `was` sent a new stream in place of one that had been added again

**How it showed.** `swarm --edits --stores --names --copies --armed --replay 77100235` played the wrong content for 67 ms, until a controller answered the sender. With no controller it would have gone on.

**Found by.** The swarm.

**Cause.** A stream that is removed and added again gets the second uid of its name. A later file, never applied, renamed it with `was` and gave the name to a new stream. By that file alone the `was` takes the
first uid, and the new stream the second. Its uid was not its name's, so both ends took it for a renamed stream that had kept its `was`, and compared no [fingerprints](../../docs/design/live-show.md#identity).

**Fix.** A node with only a file notes that such a stream has no `was` (`Naming::is_displaced`), and a sender says so in a spare bit beside the name. Fingerprints are then compared, as for any other stream without one.

**Cost.** One flag in the packets, which earlier builds pass over. Such a stream now shares `honest-edited-file-falls-silent` with its sender's others, and the limits of `reused-name-plays-the-wrong-stream`.

**Tests.** `ShowEdits.NorDoesAFileThatKeepsItsWasIfTheStreamHasBeenRemovedAndAddedAgain`, and `ShowEdits.ButTheNewStreamOfAnAppliedFileThatKeepsItsWasPlays` for the honest night.
