# The twelfth review of tests

Model-labelled, and partial. It read the tests and checker rules that changed after the eleventh review, as they stand and not as diffs. It ran nothing, and left out `tests/audit`.
[All were then mended](narrowing-the-checker.md).

| Where | Finding | What would do |
|---|---|---|
| `lab/checker/levels.cpp` | Too lax. After any lost store and removal of a device, a fresh mute that is dropped as `superseded` passes. | Narrow it, with a planted violation |
| `lab/checker/ack.cpp` | Wide, with no planted violation. A founding during the wait excuses racks that switch on different samples. | Likewise |
| The swarm's crew checks the boxes a fourth time | Laxer. A request that is stuck through three remedies now passes, which hides only lateness. | Follow only advice that is new since the third round |
| `ASpareLetsNoApplyThroughWithoutTheKeepers` | Weaker. No test would catch a spare that is counted as the dead keeper. | Have `ASpareThatWaits…` assert that its refusal comes after 10.9 s |
| `can_undo` | Slightly wide: it ignores values. | |
| `test_a_take_is_refused_while_no_device_records` | Justified, but a recorder that has never been on is no longer covered. | |

The rules for levels before a first table, for devices that have left, and for dating a sound by its firing are right.
