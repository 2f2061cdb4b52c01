# A renamed controller could not start on an empty store

**Seen.** A deployed controller that had been renamed twice, or whose `was` had been tidied away, ended with `show.toml has no node`. A device with no disk and such a file ended likewise, with no remedy.

**Found by.** An independent test, and the promise check.

**Cause.** A service keeps its first name, but the folder's show file had only the two names that the crew's file has.

**Fix.** `deploy` writes each node's former names into that file. A box that is given another file cannot tell a rename from a typing mistake, so it still ends, and says which export will do.

**Test.** `test_a_controllers_file_has_the_name_of_its_service_after_any_rename`, `test_a_box_that_its_file_no_longer_names_goes_by_its_disk`.

**Cost.** Deploy again to get the names.
