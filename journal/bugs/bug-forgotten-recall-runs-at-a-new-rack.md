# A recall that one receiver had forgotten ran again at a new one

**Seen.** A recall went to three receivers. One lost its disk as the store was lost, and the retry was acknowledged. The store was lost again, and the scene was saved
with other routes and one more receiver. A late copy of the recall, 6 s after its acknowledgement, switched two receivers to the new routes (`--edits --stores --copies --replay 99100050`).

**Found by.** The swarm. The two forms with one lost store were found by a reviewer of the fix for [the narrowed save](bug-narrowed-save-becomes-superseded.md).

**Cause.** Each receipt says how many receivers the request had. With one receipt gone for ever, the copy looks like the retry of a request that has not reached them all.
Such a retry goes to every receiver that the scene has now.

**Fix.** The fix for the narrowed save mends the swarm's night, since the retry leaves a mark with the new count. The seed fails again without it.
With no retry in between, the copy still ran. It now leaves out any device that has the request's mark, since only a device that was no receiver is given one (`was_left_out`).

**Test.** `ARecallThatARackHasForgotten.DoesNotRunAtANewRackAfterARetryAndASecondLostStore` and `.DoesNotRunAtANewRackThatHasItsMark`.

**Cost.** None known.

**Open.** Only five devices keep marks, and in a large plant they are seldom receivers. Any other receiver that has joined the scene since the store was lost still takes the copy
(`forgotten-recall-runs-at-a-new-rack`).

- *Tried.* The copy also left out every receiver that is marked as having joined the scene. That mends the case. But that mark does not say when it joined. A receiver that had joined before the recall,
  and missed its first try, was left out of the retry too: the crew was told `acknowledged`, and it played the old routes.
  `Words.ARetryOfARecallReachesARackThatHadJoinedItsSceneAndMissedTheFirstTry` now holds that night. It needs no lost disk, so the change was not kept.
- *Not tried.* A receipt that named its receivers, or the save that it recalled, would tell the two nights apart. A receipt has no room for either.
