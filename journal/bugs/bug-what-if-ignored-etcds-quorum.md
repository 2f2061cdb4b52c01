# `what-if` said `protected` of a machine that might hold etcd's quorum

**Seen.** One of three members was away. [A note](bug-a-lost-member-of-etcd-went-unseen.md) warned of the next, but a script that goes by the verdict, as the manual says, would go ahead.

**Found by.** An independent test of deployment.

**Cause.** The verdict rested only on routes and clocks.

**Fix.** It is `unknown` at best if a member is away, and the machines that would stop could end the quorum.

**Cost.** The show does not say which machines run etcd, so that holds for every machine until the member is back. With every member up, two machines at once still get only the note, as does the loss of the last controller.

**Test.** `test_no_machine_is_safe_to_switch_off_while_a_member_of_etcd_is_away`.
