# A deployed etcd did not follow its machines

**Seen.** No controller led on servers with floating addresses, nor after all three had moved. A replacement at another address never got a vote. A member on an old disk crashed at every start.

**Found by.** Independent tests.

**Cause.** A member listened on an address that it might not have, and knew its own entry only by its present address.

**Fix.** It listens on all addresses if it lacks its own. It finds its entry by name, and has a quorum correct it. A new member takes the place of the one that is neither of its peers, unless that one runs. After a panic it sets its data aside and joins afresh, but only once the other two have a quorum without it. [When all three have moved](../moving-etcd.md), one starts alone.

**Test.** `test_members_of_etcd_that_have_moved_keep_what_the_first_of_them_missed`, and the three tests after it.

**Cost.** A shell stays beside each member. A member on an old disk can still vote with its old log, until a leader that knew it calls.
