# Six hundred clocks on one segment

## The problem

With `ptp = "transparent"` on every switch, Stenholt is one PTP segment on each network. A night on which the leader died had 5,905 avoidable gaps,
at the amplifiers on 100 Mb/s cables, and took 8 s to lock. The first gaps came at 6.4 s, long before the leader died. A port served whenever it heard
nothing better, so 600 devices served at once, and each one's messages reached all the others ahead of the sound.

## What it took

| Change | After it |
|---|---|
| A `pre_master` state, in which devices wait their turn by identity. A follower in a crowd sends no Signaling but votes | No gaps. Lock at 3.2 s, election 1.02 s |
| Then clocks began to challenge a newcomer, against replays, and 600 challenged the second backup at once | 48 gaps |
| Only a port that serves challenges. Its followers believe a newcomer once it has stopped serving | No gaps. Election 1.04 s |
| A new master sends a Sync at once | **Worse:** election 2.0 to 2.8 s, over three seeds |
| The switch keeps residence times in buckets of 16 | Election 0.52 to 0.87 s |

The fourth step was meant to save one pulse. That it made things worse pointed at the switch: it kept 4,096 residence times by hash, and
a collision lost the exchange. With 600 Delay_Reqs in flight towards each of two masters, collisions were common.

We could have had our transparent clock send Signaling only towards masters, as it does Delay_Req. A real one floods it, so that would have cured only the stand-in.

## What is left

Devices measure only the clock that serves, so at a takeover they have no model of the backup's oscillator. They lose their lock for about
half a second while they learn its rate. Backups that sent Syncs as alternate masters (IEEE 1588 17.4) would cure that, for a Delay_Req from every device to each of them.
