# A restore held up every other request, a mute too

**Seen.** On a festival's plant, for about a second.

**Found by.** `bench/backups`.

**Cause.** Every scene of a restore was split, run on a draft of each table, and run again for the next listing, each in one turn.

**Fix.** The scenes are read 2,000 routes at a time, with other requests between. They are run on a draft only if they could be refused, and not at all for a listing of routes.
For 500 racks and 30 scenes in the model, the longest step fell from 124 to 198 ms of processor time to 37 to 74.

That left scenes with backup sources, and those beside an armed change. For 40 racks their longest turn made 100,000 and 91,000 allocations, against 47,000.
Now a backup source is checked as its scene is read, and only the scenes that are armed are run on the draft.

A list of scenes, for a backup too, now takes only a snapshot in the controller's turn: the tables' shared rows, and any restore that is queued.
If that has over 2,000 routes, the API's background thread lists it.

**Cost.** A large list waits its turn behind files, and a caller's ninth waiting read gets 503. The turn that queues a restore still grows with its scenes.

An edit of the show is still one turn. For 40 racks it made 43,000 allocations with 10 scenes and 150,000 with 100.
Each of a receiver's streams is now looked up once for all its scenes, and a scene's backups are checked only if their streams change.
Ten times the scenes then no longer double that turn, but it grows with the plant.
Its losses must be those of one moment, so to judge it in parts needs a way to tell which tables have changed between them.

**Test.** `large_requests_test.cpp`, `test_large_scenes.py`. The edit of the show was [mended later](../mutes-past-long-work.md).
