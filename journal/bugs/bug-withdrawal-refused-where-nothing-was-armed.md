# An acknowledged withdrawal became superseded

**Seen.** A timed recall went to an unheard receiver that was not in the scene. Its withdrawal was acknowledged without that receiver. The store was lost, a retry went to
every unheard receiver, and that one said "it has switched already". Seed 88200106 of `--edits --stores --copies --armed` showed it.

**Cause.** A request that changes nothing leaves no cue, and so looks like one that has switched.

**Fix.** A table whose version is from before the sample cannot have switched. After the sample, a retry is `unavailable` until its first receivers are heard, and then goes only to those.

**Test.** `AWithdrawnRecallThatOneRackHadNoPartIn.*`.

**Cost.** After a lost store, such a late retry waits for receivers that are away, as a retry of a recall does.
