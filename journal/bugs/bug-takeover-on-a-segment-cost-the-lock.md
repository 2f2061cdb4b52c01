# Behind transparent switches, a takeover cost the lock

**Seen.** With every switch of the club transparent, a rack was `unlocked` for 0.4 s after the grandmaster died. One with `mute_when_unlocked` is silent for that long.

**Found by.** The limits in the design.

**Cause.** A follower on a segment measured only its master, so its link to the successor began with no rate.

**Fix.** One backup serves beside the leader, as a relay does, and followers measure both. That rack now stays locked.

| Random nights, with 85% of switches made transparent | Before | After |
|---|---|---|
| 300 plain: failed, and the slowest election | 0, 1.77 s | 0, 0.64 s |
| About 250 with `--harsh --sick-leaders --asymmetry --unseen-delays`: failed | 10 | 10 |

Those all broke `align`, by 21 to 60 µs at first, and seven are the same nights. The usual swarm seldom draws such plants.

**Cost.** Twice the Delay_Reqs on such a segment, and so it is not done for over 64 clocks. Those still lose the lock, as they do to a second backup or in a stock election.

**Test.** `ATakeoverOnASegment.CostsNoLockSinceTheBackupHasBeenMeasured`.

**What it broke.** An independent test found that a backup whose stamps were bad until a second before now takes 2.01 to 2.07 s to take over: 6 seeds of 30, against none before.
Probably its followers' links stay noisy, where they used to start afresh. The fix is kept, as the old bug cost the lock at every such takeover. [That is mended](bug-recovered-backup-took-over-late.md).
