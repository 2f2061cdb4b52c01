# A narrower backup source left a scene's whole route without one

**Seen.** An apply listed one output as losing its backup. In a saved scene both lost it.

**Found by.** An independent test of the control plane, on installed nodes.

**Cause.** Shares and cues were cut by route, and the live patch by output.

**Fix.** A route is split where its backup's channels end.

**Cost.** An armed `route backup` whose stream has become too narrow still fails whole, and ends `superseded`.

**Test.** `NextVersion.ANarrowerBackupStaysOnTheOutputsThatItStillHasChannelsFor`.
