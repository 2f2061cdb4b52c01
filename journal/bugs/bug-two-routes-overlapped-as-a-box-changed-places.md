# Two routes overlapped as a box changed its place

**Seen.** An output's old route had a backup and a delay of a second. The new place's route began 3 ms before that had played out.

**Found by.** The swarm (880100221).

**Cause.** A shutdown stops each source after the last packet that it has had. The output's end was that of whichever was stopped last, here a backup that was not arriving.

**Fix.** The later end counts.

**Cost.** None.

**Test.** `Patching.AReceiverThatShutsDownHandsOverAnOutputOnlyOnceBothItsSourcesHavePlayedOut`.
