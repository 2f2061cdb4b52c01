# Adding a second controller lost the log and a pending mute

**Seen.** `deploy` then moves the store from SQLite to an empty etcd. A rack that had been off came back sounding.

**Found by.** An independent walk through the manual.

**Cause.** Nothing read the SQLite file again. Routes and scenes came back from the racks, but the log and the mailboxes are only in the store.

**Fix.** A service that finds etcd's folder empty copies its own `store.db` of that show into it, once. One that has no such file first makes way for 2 s.

**Cost.** Those 2 s at a first start. If the new controller runs for longer without the old one, it founds the store, and the log is left behind.

**Test.** `test_the_log_and_a_pending_mute_outlast_the_adding_of_a_second_controller`.
