# An empty store sent the plant the routes of a file that nobody had applied (also W2)

**Seen.** A spare controller with a draft file fetched the running show, and yet every receiver that had never been
patched switched to the draft's routes.

**Cause.** Tables of version zero were made from the file, and only refitted after the fetch.

**Fix.** They are made afresh from the fetched show, and a device that runs another version gets no table while the show
is in doubt.

**Test.** `plant.ShowEdits.AControllerWithAnotherFileAndNoStoreTakesTheShowAndItsRoutesFromTheNodes`, and
`AnEmptyStoreThatHasJustCaughtUpSendsNoTableOfItsFile`.

**Cost.** After a start, a node's settings wait up to 150 ms for the others to report.

**Checked.** An independent reader ran the case again, and 270 fresh swarm nights with `--edits --stores`; it held.
