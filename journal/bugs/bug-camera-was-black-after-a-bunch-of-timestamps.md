# A right camera was black for 4 s after it stamped a backlog in a bunch

**Seen.** GStreamer with `do-timestamp=true` showed 191 pictures of 300, where the release showed 295. A stall of 0.7 s did the same, and the gap's cause was `wrong-stream`.

**Found by.** An independent test of [the fix that proves a camera's rate](bug-camera-in-another-format-was-shown.md), which made it.

**Cause.** A lead of two frames was paid off by 2% of a frame for each picture, which takes 100 pictures.

**Fix.** Five steps in a row that add up to the right rate forgive the lead.

**Cost.** A camera that is too quick is shown now and then, in whole pictures, if its timestamps jitter by more than it gains in five. A bunch still costs the five pictures after it.

**Test.** `Cameras.ThatStampABacklogInABunchAreShownAgainWithinAFewPictures`.
