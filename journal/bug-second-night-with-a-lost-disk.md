# A second night was judged broken if a device had lost its disk

**Seen.** The wedge's disk was deleted between two nights. The store gave its route back, as promised, and the report said "ran a route that nobody asked for".

**Found by.** A reviewer of the fix for [second nights](bug-second-night-is-judged-broken.md).

**Cause.** Only the devices' disks were read, so the checker fell back on the file's routes.

**Fix.** For a device with no table on its disk, the launcher records the table in a copy of the SQLite store. The checker demands that one, after the usual time to catch up from a lost disk.

**Test.** `test_a_device_that_has_lost_its_disk_is_held_to_the_stores_table` in `tests/blackbox/test_second_night.py`.

**Cost.** The launcher copies the store once as it starts.

**Open.** The verdict is still false, with the right sound, if the disk is an older copy or the store is etcd. `test_a_device_whose_disk_is_older_than_the_store_breaks_no_promise` shows the first. Neither has been tried. The first needs both tables in the evidence, and a rule of the checker's own for which one wins.
