# A second night was judged broken if a device had lost its disk

**Seen.** The wedge's disk was deleted between two nights. The store gave its route back, as promised, and the report said "ran a route that nobody asked for".

**Found by.** A reviewer of the fix for [second nights](bug-second-night-is-judged-broken.md).

**Cause.** Only the devices' disks were read, so the checker fell back on the file's routes.

**Fix.** For a device with no table on its disk, the launcher records the table in a copy of the SQLite store. The checker demands that one, after the usual time to catch up from a lost disk.

**Test.** `test_a_device_that_has_lost_its_disk_is_held_to_the_stores_table` in `tests/blackbox/test_second_night.py`.

**Cost.** The launcher copies the store once as it starts.

**An older disk, and etcd.** Both gave the same false verdict. The launcher now reads etcd too, and records the store's table after the disk's if it is the later. The old routes may
then play only until the device has caught up. A lone controller on etcd waits out its own lease when it restarts, so it now has the 5 s that one of several has; the record `leased-store` says so.
The tests are the one above, on etcd, and `test_a_device_whose_disk_is_older_than_the_store_breaks_no_promise`. On several machines, only the disks beside a controller are compared with the store.

**Checked.** A tester found that those 5 s also excused the start of a first night, which has no lease to wait for. They no longer do.
