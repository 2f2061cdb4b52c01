# A late lock or apply altered an armed change that was then acknowledged

**Seen.** A lock was accepted before a recall's sample, and reached the rack after it. The output went back to its old source, and the recall was `acknowledged` with no word of the lock. Likewise an armed swap was `acknowledged` and silent, if an apply removed its old stream within milliseconds of its time.

**Found by.** An independent test, and a review of the known issues.

**Cause.** A fired cue is worked out again when an earlier request goes beneath it, but its receipt was corrected only until the rack had proved it.

**Fix.** A proved receipt is opened again if its cue comes to another result. No client has been told by then, since the leader closes a cue through the same queue. Nothing goes beneath a closed cue.

**Test.** `AnArmedChange.EndsTheSameWhether*`. Of its 24 pairs of requests, 14 ended otherwise before.

**Cost.** None.
