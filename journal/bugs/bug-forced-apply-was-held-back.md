# An apply with `--switched-off` reached a healthy plant late

**Seen.** Racks played on at the old latency past the apply's sample, and routes began some hundreds of milliseconds late.

**Found by.** The swarm: mixed nights from 580000000 failed twice as often as before. Bisecting four of them led to [an earlier fix](bug-refused-apply-ran-from-another-store.md).

**Cause.** That holds a forced version back until the leader has read every keeper's older value, in case another store has refused the apply. It did so even when a keeper had just taken this very version.

**Fix.** Nothing is read once a keeper has the version, since the leader has then read that keeper in its own round. 16 of the 36 that had failed in about 2,800 then passed.

**Cost.** A refusal that only other keepers hold is not waited for.

**Test.** `TheSwarmFound.AForcedChangeOfLatencyComesInTime`, `.AForcedApplyKeepsNoRouteWaiting`.
