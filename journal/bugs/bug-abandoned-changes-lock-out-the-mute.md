# Changes whose clients had gone kept everybody else out

**Seen.** A guest's client asked to wait a minute for each change of a box that was off, and hung up. After 512 the controller reset every new connection, a mute's too.

**Found by.** An independent test of the controller under strain.

**Cause.** A connection with a change under way never gave way, and nothing limited how many one caller had. Bodies that never came did the same, and 512 bodies of 8 MiB could be held at once.

**Fix.** A newcomer is always taken. The oldest idle connection gives way while there are 64 of those, and else one of the caller who has most.
Of over 384 held answers, the oldest of the lowest role is given at once, as `pending`. A caller may have 96 MiB of bodies under way.
Watching for the hang-up was not enough: a client that stays connected does the same harm.

**Cost.** In such a crowd a client may hear `pending` before its `wait_ms`, or lose its connection and have to send again.

**Test.** `CrowdedServer.ChangesThatAreNeverAnsweredGiveWay` and the two after it.
