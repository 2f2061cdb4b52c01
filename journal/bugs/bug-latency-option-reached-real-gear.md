# A rehearsal's `--latency-ms` reached real gear and the export

**How it showed.** After `up --latency-ms 300`, a real controller on that store had 300 ms, though its file said 200 ms. So did the export.

**Found by.** A reviewer of the fix for a rehearsal that leaked into real gear.

**Cause.** The written latency was kept only when `rehearsal_latency` stood in for it.

**Fix.** On the wall clock, an option that is longer than the file's latency is taken as the show's `rehearsal_latency`.

**Cost.** The export of such a rehearsal has that line. A shorter one, or one in lockstep or the sim, is a trial of the real latency, and still replaces it in the store and the export.

**Test.** `test_a_looser_latency_by_option_is_only_the_rehearsals`.
