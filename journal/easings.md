# The checker's and the swarm's easings, one by one

The list of admitted faults at `1477d47` had 26 rows, 95 to 120, in which the checker or the swarm asked less than a promise. Each was read against today's code.
[docs/promises.md](../docs/reference/promises.md#where-the-checker-asks-less-than-the-promise) gives the reason for each that stays.
Every test that is named here plants a violation. Where the outcome is *tightened*, the checker of `49927d3` passed it.

| Row | Easing | Outcome | Shown by |
|---|---|---|---|
| 95 | A false `election` where a dead machine took the evidence | **Mended** in `corvane check`. The outside audit's own checker still has it | [False alarms](bugs/bug-check-false-alarms.md) |
| 96 | Two rare false alarms: a flood's backlog at a kill in the rig, and the outside judge's `parts 104` | Left. They hide nothing, and were not tried again | |
| 97 | It cannot follow a new latency, a moved cable or an unforeseen stream | Closed earlier for the latency (`latency.cpp`) and the stream (`show-form`). A scenario that would move a cable is refused | `test_show_edits.py` |
| 98 | The swarm boots no controller with another file on an old or empty store | Closed earlier: `--stores`, which `make test` runs | |
| 99 | `align` leaves out a part behind a faulty path | Closed earlier: `Meetings::agreed` asks only for the path between the two | |
| 100 | A renumbered sender gives 2 s more | Closed earlier | |
| 101 | A marked output may be out without limit | Closed earlier: 2 s from the renumbering, which is the promise's own | `test_two_times.py` |
| 102 | A scene's sample is unjudged for 10 s, or whenever two devices are apart | Closed earlier: 2 s, and only a receiver on another time may be late. It is still unjudged within 0.5 s of another request there, but the order of their samples is now judged | `test_a_delay_that_never_comes_...` |
| 103 | A bound passes against either of the leader's clocks | Closed earlier: the clock counts only within a sample, or within what is left to slew | `test_a_bound_that_falls_short_...` |
| 104 | A night with spares ends with a healing apply | Closed earlier: `--stores` has none. Other nights keep it, so that their seeds keep their nights | |
| 105 | An armed change need never happen; a recall may bring any form | Closed earlier. **Tightened:** an edit and a cue that waited together no longer pass in either order | `test_an_edit_that_waited_beside_a_cue_...` |
| 106 | A `superseded` or unanswered request stays in doubt | **Tightened.** `superseded` needs a cause, and a retry of what was acknowledged does nothing. That such a request may have had its turn stays | `test_a_cue_that_is_superseded_...`, `test_an_acknowledged_patch_runs_again_...`, `test_a_late_copy_of_a_recall_...` |
| 107 | `ack` asks only that no cut lay on either path | **Tightened.** The sim records arrivals by leg, and each acknowledged stream must have come in on both. In any world, a new stream's joins must have been able to leave on both cables | `test_an_acknowledgement_of_a_stream_that_...`, two tests |
| 108 | A lost store excuses a change of a last word; with both copies behind, any table may return | **Tightened.** A node's disk must be lost too, and an acknowledgement that is taken back now counts, as does a change across retries. A refusal at the door is not compared, since its contents are not recorded. The second half stays | `test_an_acknowledgement_is_taken_back_...` |
| 109 | Excuses while a version may lack a thing; an unacknowledged apply may be undone | **Tightened.** An unanswered apply is lost only with its controller, and names are read by the last acknowledged show. The rest stays | `test_an_apply_with_no_answer_...`, `test_a_patch_whose_stream_was_looked_up_...` |
| 110 | A removed route owes nothing while an end had no time | Stays. `status` judges that wait | |
| 111, 117 | A route's first and last moments; an output that counts as marked | The first is **tightened**, to 107 ms and 11 ms: see [`gaps`](../lab/checker/README.md#gaps). The second stays, but no longer hides [K18](bugs/bug-K18-delayed-output-not-muted.md): a device that is set to mute is held to silence | |
| 112 | 0.5 s to start; 0.5 or 3 s to relearn; hindered joins; a whole latency before a death | **Tightened** in the sim, to 0.35 s, 0.3 s, and 4 ms of sound before a death. At 0.2 s for the first two, 6 harsh nights of 120 failed, by up to 55 packets. The rest stays | `test_a_device_has_350_ms_...`, `test_a_switch_that_has_rebooted_...`, `test_a_packet_that_had_arrived_...` |
| 113 | Gaps between two times, with 1 s more; a slewing output's lag | The lag was closed earlier: any breaks `play`. The 1 s stays, within the promise's 2 s: the two ends take 675 ms to agree, and at 0.5 s 10 nights of 300 failed | |
| 114 | Even delays that nobody witnessed; bad stamps; 2 s at a handover | Stay. **Tightened** beside them: no time to slew towards [a forced time](bugs/bug-check-passes-a-forced-time.md) | `test_a_time_that_was_founded_for_no_device_...` |
| 115 | No foreign packet is owed; no foreign sender restarts with a new SSRC | The first stays. The second was never so: `ForeignRestart` in `tests/media/foreign_test.cpp` changes the SSRC | |
| 116 | 5 s for etcd and standbys; the dating and the last 3 s of a machine; an early end | Stay. No smaller figures were tried | |
| 118 | Late frames go round a full queue in the rig | Stays, with its warning | |
| 119 | The swarm leaves out early asymmetries and removed voters, and may end with clocks slewing | `--unseen-delays` draws the first, and `--voters` changes of the voters. A night may still end slewing, but no longer towards a forced time | |
| 120 | Most tests make every device a voter | Stays, since a fault test's workload may not change. Three nights in five of the swarm have few voters | |

Two new rules were too strict at first. In `--edits` 35 a retry had its receiver's old name and its stream's present one, so each name is now judged by itself.
In `--armed` 77101102 an edit waited behind a change whose sample lay beyond a cue's, and so
[no order was right](bugs/bug-check-passes-requests-out-of-turn.md).
