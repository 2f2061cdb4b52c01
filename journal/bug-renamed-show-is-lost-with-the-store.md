# After a show's second rename, a lost store lost every route and scene

**Seen.** A show was renamed twice, each time with `was`. The store was lost, and the controller started with the file that was last applied. It founded another show, and every rack that booted joined that.

**Found by.** A tester of the clients.

**Cause.** A file's uid follows from its `was`, which no longer gave the show's first name. A store and a node's disk already took a file of the same name for the same show, but an empty store did not.

**Fix.** Each report gives the show's name. A provisional show gives way to one of its name with another uid, and fetches its copy, unless the file has an `id`.
To refuse such a file at the apply would have been simpler, but a second rename is an ordinary edit, and it would not help a show that has had one.

**Cost.** Each report is longer by the name. Nodes of earlier builds do not give it, so one upgraded node must be heard first. To start afresh under the same name with the same keys and disks, write an `id`.

**Test.** `test_a_show_that_was_renamed_twice_outlives_its_store`.
