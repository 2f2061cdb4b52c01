# The test of real stamps between machines failed on a busy host

**Seen.** `test_real_stamps_between_machines_give_no_false_lock_and_no_wrong_packet` failed in 30 runs of 32 on a starved host, and now and then in `make test`.

**Cause.** Mostly the product: C1, C3, C4, C6 and C7. The rest was the test, which judged four limits in real time: that every route plays in a night of 15 s,
that a route begins within 305 ms, that no node is silent for 3 s, and that marked outputs are in line within 2 s. It also hardly ever locked a clock.

**Fix.** The test and its sibling on one machine run until every route has played. They forgive only what the report counts as `for_gaps` or `overdue`; the
checker's verdicts are as they were. Twins on the fake clock judge every limit. The leader now shares a machine with a third of the devices, so these
lock unless the host is starved, and no bound may fall short.

**Test.** `test_that_test_would_notice` plants a false lock, a wrong packet and an unreported gap in the same run's evidence.
`test_clocks_between_machines_lock_truly_though_their_stamps_are_read_late` demands the locks.

**Cost.** A new field, `overdue`, in each of the report's `violations`. On a starved host the test takes longer.

Four fleets at once and four busy loops, on four cores of a machine that was loaded besides:

| Build | Passed | The failures |
|---|---|---|
| First | 7 of 8 | [Samples played twice](bug-silent-output-repeats-samples-in-a-later-place.md), a bug of the product |
| Second | 15 of 16 | The last gaps of a machine that stopped just before the others went unreported ([C7](bug-C7-no-last-turn-to-report-gaps.md)) |
| With the first mended | 30 of 32 | The same |
| With both mended | 48 of 48 | The last 16 also ran the sibling and the three planted faults, which all passed |
