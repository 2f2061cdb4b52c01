# A typo in the show file stopped a controller on etcd

**Seen.** A controller did not start again after its file had been edited wrongly, though etcd had the show.

**Found by.** Reading [the fix for SQLite](bug-typo-stops-a-controller.md).

**Cause.** The file names the show's folder in etcd, and nothing was taken from a file with a mistake.

**Fix.** Its `name`, `was` and `id` are read a line at a time, and the show that etcd has for those stands in for the file.
That look no longer claims an alias, so a name that the mistake has spoiled leaves nothing behind.

**Cost.** It still stops if the name itself is spoiled and `--store` gives no folder, since nothing then says which show is meant.
So it does if etcd cannot be read just then, or a leader writes during each try.

**Test.** `test_a_controller_on_etcd_whose_file_has_a_mistake_goes_by_its_store`.
