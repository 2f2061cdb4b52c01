# The retry that the command recommends was refused, and the change fired

**Seen.** `route add ... --at +6s --id cue` ended `pending`, and said that `--id cue` waits for it again. That exited 2, "another request had that id", and the change then switched.

**Found by.** The check of the promises, and a tester of the clients.

**Cause.** Each run worked `+6s` out afresh, so the retry had other contents.

**Fix.** With `--id` and a relative time, the command first looks the id up among the armed changes and in the log, and sends the time that it finds. Other contents are still refused.
If neither has the time, and a receiver remembers the id, it exits 1 and says that it cannot tell.

**Test.** `test_api.py::test_a_command_for_a_relative_time_*`.

**Cost.** Up to two more reads. A relative time is rounded up to a whole millisecond, so that a reply's time gives it back exactly.
