# A controller with an old file and an empty store patched the wrong stream

**Seen.** A name had gone to a new stream. A patch of that name in the controller's first moments was acknowledged, and
played the old stream. After a first fix it was `superseded`, though brand new, and a receiver that had missed the
rename was still given the old stream.

**Cause.** Names were resolved, and tables issued, before the nodes had said which show they run.

**Fix.** Edits are `unavailable` while the controller fetches a later show, and for up to 5 s while an empty store has
heard no node. No queued edit is issued while the show is in doubt. Resolving a queued request's names again was tried
and dropped: the log and the evidence had already recorded its first meaning.

`GET /show` and the other listings answer 503 for as long, and while the first nodes report. They had served the old file.

**Test.** `routing.Recovery.AnEmptyStoreThatHasHeardNobodyDoesNotVouchForItsFile`,
`plant.ShowEdits.AnEmptyStoreDoesNotPatchTheStreamThatOnceHadTheName`, and
`NorDoesItPatchThatStreamAtAReceiverThatMissedTheRename`.

**Cost.** Those waits. After any start, an edit waits up to 150 ms for the nodes to report. An edit that was accepted
before the store proved old is still `superseded` if names have moved, and never takes effect.

**Checked.** An independent reader got the wrong stream at a receiver that had missed the rename in three ways: when that
receiver was all that an empty or old store had heard; when it came back first to a queued patch; and with edits that switch
together, in the first 150 ms. Now, until most nodes are heard, a stream's name counts only once its sender is. Such a
patch is `unavailable` if its receiver is in reach, and else waits in an empty store's queue. Edits that switch together
are `unavailable` while the first nodes report. Tests: `ShowEdits.NorDoesItWhileThatReceiverIsAllThatItHasHeard`, and the
two after it.

**Since mended.** A rename that its sender or most nodes missed, and a patch that an old store queues: see
[the page on quorums](bug-apply-that-most-nodes-missed.md). What an unheard controller lists has [a page](bug-unheard-controller-lists-an-old-show.md) too.
