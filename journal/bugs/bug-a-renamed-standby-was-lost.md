# A renamed standby was "lost" once its file had no `was`

**Seen.** It ran, but `status` called it lost, and `key status` waited for it.

**Found by.** A review of renames.

**Cause.** A controller takes its uid from its file, and a name with no `was` gives a new one.

**Fix.** A standby whose uid the stored show has never had takes that of the controller with its name. `key status` also reports a generation that only a standby has.

**Cost.** One that leads from its start keeps the file's uid until it first stands by.

**Test.** `test_a_renamed_standby_is_heard_though_its_file_has_lost_the_was`.
