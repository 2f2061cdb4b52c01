# After a lost store and a jump back, a waiting request undid a second controller's work

**Seen.** A second controller patched a rack beyond a split. The first then gave that rack an older request.

**Found by.** A review of the limits.

**Cause.** Times say nothing across a jump back, and an empty store took its own request for the later unless it had been cut off from the keepers.

**Fix.** It does so only if the show has no other controller. Otherwise it drops the request, which becomes `unavailable`.

**Test.** `ALeaderThatRestartsBeyondASplit.*`.

**Cost.** With several controllers, an empty store and a jump back, a request that waited for a rack must be sent again.
