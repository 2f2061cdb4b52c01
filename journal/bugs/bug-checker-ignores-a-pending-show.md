# The checker blamed a receiver whose controller was waiting for a pending apply

**Seen.** `swarm --edits --voters --replay 880180` broke `gaps`: an amplifier with an empty disk began its file's routes 1 s after it had show time, though the controller was in reach.

**Found by.** The swarm.

**Cause.** The checker's. The controller had an old store. A grandmaster told it of a later show, and lost its power before that was fetched, so the controller rightly confirmed nobody who lacked settings.
The checker allowed for that only if the apply had been acknowledged, and this one was pending.

**Fix.** `store_without_pending_show`: the same 1 s is allowed if an apply was pending at the loss, while a node that was in touch at the apply, and running at the loss, cannot be reached.
A tester of this fix found it too wide, so it now ends once any node is heard that had been in touch for 0.5 s between the apply and the loss.

**Test.** `ShowEdits.AReceiverMayWaitForItsTableWhileTheStoreWaitsForAPendingApplyButNotOtherwise`. With the apply refused in the evidence, the same silence breaks `play`.
So it does with one node in touch, in `AReceiverMayNotWaitForAPendingApplyThatANodeInReachCanGiveBack`.

**Cost.** On such a night the checker misses a receiver that starts up to 1 s late for another reason.
