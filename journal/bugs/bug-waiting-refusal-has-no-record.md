# A refusal that waited through a change of leader was missing from the evidence

**Seen.** It had a `reply` and no `request`, so the checker neither counted nor judged it.

**Found by.** A reviewer of the fix for [refused patches](bug-refused-patch-plays-while-its-keepers-are-away.md).

**Cause.** `Door` kept the request in memory until the refusal was said. The next leader took the retry for a repeat.

**Fix.** `Door` writes the request when it is judged, with a `pending` reply of order 0. That also replaces the special case for a recall whose scene was saved meanwhile.

**Test.** `ShowEdits.ARefusalThatWaitsThroughARestartIsInTheEvidenceAsOfWhenItWasJudged`.

**Cost.** One more line of evidence for each such refusal.
