# A restore switched routes, and was then refused for a rack that had just died

**Seen.** A rack died just before a restore that changed the latency. A later stream went off the air, and the restore ended `superseded`.

**Found by.** An independent test.

**Cause.** The check before the early patch counted a wait as a pass, and did not need to hear each receiver afresh, as the apply does.

**Fix.** The early patch waits for as long as the apply would. The check shares the apply's time of first asking, so the two wait only once. A preview still does not wait.

**Test.** `ARestore.OfALatencySwitchesNothingIfAReceiverHasJustDied`.

**Cost.** The apply is worked out twice at each try until then. A rack that dies after the check can still stop a restore half done.
