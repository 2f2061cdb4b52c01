# Two tests failed while new processes could not start

In one full run of the tests at `9831822`, beside other builds and at a load of about 90 on 32 cores, two tests failed in the same seconds, in plants that shared nothing.

| Test | What its records show |
|---|---|
| `test_edits_resume_within_5_s_…`, with etcd's leader killed | The controller acknowledged every edit within 1.3 s of getting it. One command was started, and reached it 5.4 s later. Two other clients had 80 edits acknowledged meanwhile. |
| `test_upgrading_every_node_in_turn_…` | The lockstep plant stood at the power-up of a restarted node, and `status` gave up after its 10 s. It had failed so once before, at a load of 145. |

Both were waiting for a process that had just been started, so the host is the likely cause. That is not proved. Six plants then made 432 restarts at a load of about 60, and none stood still for 8 s.
Neither test was changed. Both time a new process by the host, and so can still fail on one that is badly overloaded.
