# After show time went back, an earlier change fired over a later one

**Seen.** Changes waited through a blackout after which show time was about 10 s earlier. The last switched at once, and
the first fired over it ten seconds later.

**Cause.** A cue over 10 s ahead was taken for due, one cue at a time.

**Fix.** When one is, every cue for the earliest safe sample is folded with it, in order.

**Test.** `routing.TwoTimes.ACueThatIsTooFarAheadTakesTheNearerOnesWithItButNotThoseForAGivenTime`.

**Cost.** None.

**Checked.** An independent reader ran the case again, and 270 fresh swarm nights with `--edits --stores`; it held.
