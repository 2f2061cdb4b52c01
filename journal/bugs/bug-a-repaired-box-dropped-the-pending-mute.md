# A repaired box dropped the pending mute

**Seen.** A box was put back in place of its spare, after the controller had restarted. The mute that was pending for it was dropped, and it sounded.

**Found by.** An independent test.

**Cause.** Tables of two placings counted as a fork, and a fork drops what the store had queued.

**Fix.** A table that is older by placing, epoch and version is no fork for the mailbox. In a real fork an inherited mute is still dropped as `unavailable`, since it may have run and been undone.

**Test.** `APendingMuteReachesABoxThatIsPutBackAfterTheControllersRestart`.

**Cost.** None.
