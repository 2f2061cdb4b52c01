# A member of etcd with a new disk voted, and wedged the store

**Seen.** An empty member and a stale one made a quorum. When the third returned, their logs had diverged, and no controller led.

**Found by.** An independent test of deployment.

**Cause.** The script started every empty folder as a founder, under the member's old id. etcd refuses that only if a peer is up.

**Fix.** An empty member waits, and says so by a scratch etcd on its peer port. It founds only if neither peer has ever seen it start, or if a peer with a quorum has not.
Otherwise a quorum removes its old id and adds a new one. Founding by any two was rejected: two new disks would outvote the one that has the data.

**Cost.** The first start needs all three machines, and `curl`. A disk that is put back from an old image is not noticed.

**Test.** `test_deploy_restarts.py`.

**A race in that fix.** `test_two_empty_members_of_etcd_join_the_third_as_the_manual_says` failed once beside a swarm: an empty member started under its founding id.
By reading, the peer that it asked had just restarted, and lists the founders while it replays its log. A member now asks again, after the peer is healthy or a second later.
That narrows the race, and a replay of over a second could still lose it. No test forces it.
