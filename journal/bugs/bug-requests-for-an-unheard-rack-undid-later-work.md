# Old requests for a rack that the leader had never heard undid the standby's work

**Seen.** A rack was off when the controller started, and requests waited for it. The controller was cut off, the rack came on, and a standby with its own store muted and patched it. When the first controller returned alone, its older requests ran and lifted the mute.

**Found by.** An independent test of two controllers.

**Cause.** To keep fresh requests after show time had gone back, a leader compared no times for a receiver that it had never heard, even with no jump.

**Fix.** It skips the comparison only if the table is also over 5 s ahead of show time, and no change waited for that receiver while the leader was cut off or had just lost a rival.

**Cost.** After a jump back, a new leader's fresh requests for an absent rack end `unavailable` if they were made in its first 2 s or so, or if the rack returns only when show time has caught up with its table.
By reading, one case is left: a jump back, and a standby that the leader never heard, which has the rack beyond a split while the leader hears most keepers.

**Test.** `*ALeaderThatNeverHeardARack.*`.
