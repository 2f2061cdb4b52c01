# A new member of etcd was started without `ETCD_UNSUPPORTED_ARCH`

**Seen.** With a stand-in for etcd that prints its environment. An etcd that needs the variable would exit, and the member would never start. No ARM machine was tried.

**Found by.** Reading.

**Cause.** The scratch etcd that [announces an empty disk](bug-an-empty-etcd-member-voted.md) gets an empty environment, so that no setting of the real member reaches it.

**Fix.** That one variable is passed on.

**Cost.** None. It takes a new `deploy`.

**Test.** `test_a_new_member_of_etcd_is_allowed_its_processor_and_takes_no_other_setting`.
