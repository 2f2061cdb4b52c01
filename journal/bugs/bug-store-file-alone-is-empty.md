# After a clean stop the store's file held nothing

**Seen.** A copy of `FILE` opened with no warning, and with no route, scene or log. Everything was in `FILE-wal`.

**Found by.** A tester of the clients.

**Cause.** SQLite is told not to checkpoint when it closes, so that a corrupt file stays as it was found. Nothing else did it.

**Fix.** A controller that is stopped checks the file, and then moves the journal into it. [api.md](../../docs/reference/api.md) says how to make a backup.

**Cost.** A stop reads the store once more. A rehearsal's `disk = "older"` goes back no further than the last clean stop.

**Test.** `test_after_a_clean_stop_the_stores_file_alone_has_every_route`.
