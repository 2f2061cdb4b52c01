# No request ended while etcd took half a second over each write

**Seen.** Every write succeeded in etcd, and the controller kept the lead, but a patch was still `pending` after 40 s.

**Found by.** An independent test of the store.

**Cause.** A call had 400 ms, and more only after failures in a row. Each renewal of the lease cleared that count. No call could have over 800 ms, since the lease was not renewed meanwhile.

**Fix.** Reads, writes and renewals each have their own patience. That of a read or a write doubles, up to 8 s, when it runs out at a member that is alive.
After 400 ms the lease is renewed on a second connection, and a renewal that fails ends the wait, so a paused member is still left quickly. After 15 s of tries the controller says that it cannot save.
One long patience would not do: a write that is lost in an election of etcd's would use all of it.

**Cost.** The first slow write is sent up to six times. One more connection to each member.

**Test.** `Etcd.AWriteThatTakesLongerThanTheLeaseIsCommitted`.
