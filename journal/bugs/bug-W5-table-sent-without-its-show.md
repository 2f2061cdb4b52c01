# A table went out without its show

**Seen.** Two applies came back to back, and the store was lost within milliseconds. An output played the new route from
the old sender, which was in no version of the show.

**Cause.** Settings were held back while the second apply was unsaved, but the first one's tables went out. So the next
controller did not see that the device was ahead.

**Fix.** A device is offered a table only once it runs the present show, and the store has that show.

**Test.** `plant.ShowEdits.NoTableGoesOutAheadOfItsShowWhenTwoAppliesComeAtOnce`.

**Cost.** An apply's tables follow its settings by a round trip.

**Checked.** An independent reader ran the case again, and 270 fresh swarm nights with `--edits --stores`; it held.
