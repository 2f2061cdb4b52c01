# A node of another build aborted as it read the rig's shared memory

**Seen.** Under `--upgrade-to` between `d2aa8af` and a later build, each restarted node aborted with `bad_alloc`.

**Found by.** A reviewer of some fixes, who tried two builds in one rig.

**Cause.** The briefing has no tagged format, and its lengths were trusted.

**Fix.** A node checks each length, and that nothing is left over. It ends with a plain error before it opens its disk.
The launcher starts the other program once before any node has power, and refuses it if it does not come to stand by.

**Cost.** Such an upgrade cannot be rehearsed in the rig. An older launcher does not try the program first, so there the restarted node stays off.
A change to the shared memory that leaves every length as it was is not noticed.

**Test.** `Snapshot.OneFromABuildWithOtherFieldsIsRefused`, and `test_a_program_that_cannot_run_in_this_rig_is_refused_before_any_node_has_power`.
