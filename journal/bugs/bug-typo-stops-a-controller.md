# A typo in the show file stopped a controller whose store was good

**Seen.** The controller did not start again after its file had been edited wrongly, though a file counts only for an empty store.

**Found by.** A tester of the clients.

**Cause.** The file was read before the store was opened.

**Fix.** If it cannot be read, the show in a SQLite store that real gear has run stands in for it, with a warning.

**Cost.** Nothing then checks that the store is of the file's show. [On etcd](bug-typo-stops-a-controller-on-etcd.md) it was mended later.

**Test.** `test_a_controller_whose_file_has_a_typo_goes_by_its_store`.
