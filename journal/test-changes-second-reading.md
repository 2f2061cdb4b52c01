# A second reading: the changes that the first reviewers made to tests and to the checker

By a reader who wrote none of them. All are kept. A plant is a violation put into real evidence, or into a real run.

| Change | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| With over 100 steps open, a change may count as in force up to 100 ms late | It was right, but took minutes | Nearly. With about 175 open, `play` named a late switch 16 ms later than with 20. Switches planted 20, 50 and 110 ms late all broke `ack`. The slack is in [the promises](../docs/reference/promises.md) |
| `ack` lets a cue overtake a `together` swap or delay | Yes: it asked for the stream that the cue had replaced | Nearly. Still caught: the old bug's own evidence, a wrong delay, and a delay that never comes beside a cue for another output. **Not caught:** a delay that never comes beside a cue for the same output, since that is what the order of the log would give. One test pins the real order |
| A moving output has its allowance once, and an ended route keeps its own gaps | Yes: too lax in the first, and a false alarm in the second | Yes. An ended route's report that was dropped, doubled or made up broke `gaps` each time |
| An unreported gap is `overdue` if its receiver stalled until it was killed | Yes: the host could fail the test of real stamps | No verdict changes. None of 18 unreported gaps was `overdue`: 15 at a running receiver, up to 150 ms before its kill, and 3 well before a stall |
| A node that ends long after its machine was stopped is `overdue` | Likewise | No verdict changes. Records after a node's end, after a power cut, or after a silence that began over 3 s before the stop are not `overdue` |
| An apply that is to give way has consent | Yes: it is now refused, and so missed its case | Yes. With consent that night's apply is accepted and then `superseded`, and an older build loses the route. The test does not assert that it was accepted |
| ptp4l's timers keep the fake clock | Yes: they ran on the host's time | No assertion changes, and no other program's wait. The three tests of ptp4l on that clock pass |
| JACK's gaps over each leg are judged on the fake clock | Yes: a dummy card loses the time of a stall | The same assertions, at the same latency. Read and run; no new plant |
| On the real clock, a starved native sender may cost sound | Yes: no latency shields it | Each of the nine tests has a twin on the fake clock. A planted 50 ms cut of both legs fails the twin. A wrong bit, a dropped frame and a repeated one fail on the real clock too. **Lost:** only `make realtime` sees a gap that comes from the cost of real work, as under a flood of junk |
| `Voters.CannotBeAddedByAnEdit` lets the edit that adds a backup through | The refusal had blocked a needed edit | **Laxer:** that edit's `voter = true` is ignored, which is an open bug. Its new first expectation must go when that is mended. Read only |
| `EveryKey` gains six keys and loses an exemption; the promise harness tries both names of a renamed box | | Stricter, and no judge changes. Read only |

**Restored:** the plant of a marked output that had not sounded before its renumbering, as `test_a_marked_output_that_had_not_sounded_before_the_renumbering_has_no_time_to_move`.
It is named at 29.8 s. The same plant on an output that had sounded is named at 31.4 s, which this test would refuse.
