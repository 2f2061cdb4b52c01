# etcd never started beside Debian's usual /etc/hosts

**Seen.** With host names and `127.0.1.1 NAME`, every member exited with "expected IP in URL for binding".

**Found by** an independent test of the safer defaults.

**Cause.** The script skipped loopback addresses and fell back on the name, which etcd does not take.

**Fix.** A member whose own name gives only loopback listens on every address.

**Cost.** Such a member can be reached from red and blue too. It still takes only the plant's certificates.

**Test.** `test_etcd_starts_where_a_machines_own_name_means_loopback`.
