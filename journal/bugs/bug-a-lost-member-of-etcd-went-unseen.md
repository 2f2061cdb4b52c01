# `what-if` called it safe to switch off a second of etcd's three machines

**Seen.** It said "Nothing would go silent", with no note, and then no controller led. It also said that the show could not be patched without the leader, though a standby ran.

**Found by.** An independent test of deployment.

**Cause.** Nothing watched the members.

**Fix.** Each controller asks each member twice a second. `status` names one that is away, and `what-if` says how many more would end the quorum. The show does not say which machines run etcd, so the note begins with "if".

**Cost.** One thread and one connection for each member. It is a note, and not an alarm.

**Test.** `test_the_crew_is_told_of_each_member_of_etcd_that_goes`.
