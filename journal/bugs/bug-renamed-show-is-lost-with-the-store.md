# After a show's second rename, a lost store lost every route and scene

**Seen.** A show was renamed twice, each time with `was`. The store was lost, and the controller started with the file that was last applied. It founded another show, and every rack that booted joined that.

**Found by.** A tester of the clients.

**Cause.** A file's uid follows from its `was`, which no longer gave the show's first name. A store and a node's disk already took a file of the same name for the same show, but an empty store did not.

**Fix.** An apply is refused if its file would give the show another uid, and the refusal gives the `id` to write.
The first fix let an empty store take any show of its file's name. That [lost routes](bug-namesake-disk-replaces-the-show.md), and was undone.

**Cost.** A second rename needs one more line in the file, and so does a file that drops the show's `was` or `id`.
A show that an earlier build let through such an apply is safe only once its file has that line. `show diff` asks for it, and an export has it.

**Test.** `test_a_show_that_was_renamed_twice_outlives_its_store`.
