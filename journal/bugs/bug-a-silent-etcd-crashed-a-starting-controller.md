# A controller that started while etcd was silent crashed

**Seen.** An abort or a segmentation fault, when the members took connections but did not answer, as before their first quorum.

**Found by.** A new test of mutes at a controller that restarts.

**Cause.** A slow call renews the lease meanwhile. With no cluster chosen yet, that renewal asked every member, on the connection that the first call was still using.

**Fix.** A renewal from within a call chooses no cluster.

**Cost.** None.

**Test.** `test_a_standbys_mute_reaches_a_spare_without_etcds_quorum[True]`, which fails outright unless the restarted controller answers.
