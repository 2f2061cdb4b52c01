# One machine that was off lifted the limit of every trunk

**Seen.** With one listed machine not yet on, a patch that overloaded another machine's line was acknowledged.

**Found by.** An independent test.

**Cause.** The controller made its map of the machines only once every switch had reported.

**Fix.** It maps those that have. What it has not heard of counts for nothing, so a partial map refuses only what the whole one would.

**Test.** `test_a_machine_that_is_off_lifts_no_limit_of_anothers_trunks`.

**Cost.** The map is made again at each switch's first report. Routes to and from a machine that has never been heard are still not counted.
