# A latency above `rehearsal_latency` spoilt the export

**Seen.** After `up --lockstep --latency-ms 200`, the export did not load, and `box adopt` was refused.

**Found by.** A tester of the operator's tools, on real processes.

**Cause.** The option raised `latency` past `rehearsal_latency`, which a file may not do.

**Fix.** The option drops a `rehearsal_latency` that it has passed.

**Test.** `test_the_export_loads_after_a_run_at_more_than_the_rehearsal_latency`.

**Cost.** None.

**Checked.** A tester of this fix found that `show apply --latency-ms` made a wall-clock rehearsal's latency the written one. The command now sends the option beside the file, as the new key `latency`:
`test_an_apply_with_a_rehearsals_latency_option_leaves_the_written_latency`.
