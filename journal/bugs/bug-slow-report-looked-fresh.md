# A slow report looked fresh

**Seen.** A device's reports took 3 s to arrive. It lost its lock, and for 3 s `/status` said `locked` with a `heard_ms_ago` of under a second.

**Found by.** The check of the promises (D57).

**Cause.** The age was counted from the report's arrival.

**Fix.** It is counted from the show time in the report, by the leader's estimate that allows for slow reports. It is never less than before.
The promise check's allowance of 1.2 s for slow links, which had hidden this, is gone.

**Cost.** A device whose show time is up to 30 s behind the others' seems that much older. [api.md](../../docs/reference/api.md) says when the journey cannot be told.

**Test.** `SlowReports.AreAsOldAsWhatTheySay`.
