# A restore held up every other request, a mute too

**Seen.** On a festival's plant, for about a second.

**Found by.** `bench/backups`.

**Cause.** Every scene of a restore was split, run on a draft of each table, and run again for the next listing, each in one turn.

**Fix.** The scenes are read 2,000 routes at a time, with other requests between. They are run on a draft only if they could be refused, and not at all for a listing of routes.
For 500 racks and 30 scenes in the model, the longest step fell from 124 to 198 ms of processor time to 37 to 74.

**Cost.** Not all is mended. These are still one step each, which grows with the plant: the edit of the show, scenes with backup sources or beside an armed change, and a listing of scenes while the restore is queued (150 ms).

**Test.** `large_requests_test.cpp`.
