# An apply was acknowledged though a node in reach could not save it

**Seen.** The grandmaster's disk was full when `ptp_domain` was changed. After a power cut with no controller, it had the old domain, and nothing played.

**Found by.** A tester of the clients.

**Cause.** A node whose commit had failed passed for one that was given no disk. It was not waited for, and counted among those that had saved the apply.

**Fix.** A node that reports a failing disk is waited for, and the reason names it.

**Test.** `AnApply.WaitsForANodeWhoseDiskFailsButNotForOneThatHasNone`.

**Cost.** One failing disk keeps every apply `pending`, though in force, until it is mended or its node is switched off.
