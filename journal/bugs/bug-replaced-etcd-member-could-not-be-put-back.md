# A replaced member of etcd could not be put back

**Seen.** A machine was replaced by a borrowed one, mended, and put back in the list with its disk. Its etcd ended at every start, so the store had two members from then on.

**Found by.** An independent test.

**Cause.** A member that had been dropped set its data aside only if its address had changed.

**Fix.** It does so whenever a quorum runs without it. It then waits, and takes the vote once the other machine is off.

**Test.** `test_a_member_of_etcd_that_was_replaced_can_be_put_back`.

**Cost.** A replaced machine that is left on takes the vote when its replacement restarts, as one with an empty disk already did. The replacement now gets it back once that one is off.
