# Tests of failover had limits in real time

**Seen.** One stall of etcd, or of the browser, failed two tests though the product did right.

**Cause.** One gave etcd a second to answer, and then indexed nothing. The other typed after freezing the leader, and the page disables its
fields 2 s later.

**Fix.** The first asks until etcd answers. The second holds the page's request until the leader is frozen. The 5 s for edits to resume are
now in the plant's time, and `make realtime` keeps them on the wall clock. `Pace.wait_for` counts by the monotonic clock. Two console tests
and the rehearsals of `test_rig_processes.py` no longer race a timer.

**Test.** The same tests, with the same assertions.

**Cost.** None. Some tests of NMOS, the API, monitoring and `up` must still fit several steps inside a fault of 2 to 6 s of the plant's
time, since a running plant cannot be told to end a cut.
