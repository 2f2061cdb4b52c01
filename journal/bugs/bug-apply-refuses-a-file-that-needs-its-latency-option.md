# `show apply --latency-ms` refused the file that the plant was running

**Seen.** The file had a `skew_window` of 20 ms and no `latency`, and ran with `--latency-ms 50`. An apply with the same option exited 2: "a latency of 4ms cannot hold a 1ms packet".

**Found by.** A tester of [an earlier fix](bug-long-lockstep-latency-spoils-the-export.md), on real processes.

**Cause.** The command now loads the file without the option, and loading checks the latency.

**Fix.** A file that does not load as it is written is loaded with the option.

**Test.** `test_a_file_that_needs_the_latency_option_can_be_applied_with_it`.

**Cost.** For such a file the option's latency becomes the written one.
