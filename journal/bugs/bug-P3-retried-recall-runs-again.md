# A late copy of a recall ran again

**Seen.** After the store was lost, a late copy of a finished recall switched a receiver that had since been saved into the scene,
over its acknowledged route.

**Cause.** The copy went to the receivers that the scene had by then. Nothing said which it had had at first.

**Fix.** Each receiver's receipt says how many receivers the request had. If that many remember it, it goes to no other. If fewer
do and some are unheard, the answer is `unavailable`. A receiver that joins a scene is also given receipts for the scene's last 64
requests in the log, in case the others are away.

**Test.** `ARecallBeforeItsSceneGrew.*`. `Words.ARetryOfARecallReachesTheRackThatItsFirstTryMissed` guards the other side.

**Cost.** A receipt takes 20 bits from the 64 of the id, so that tables keep their format. About one new request in ten million,
in a plant of 600 with full archives, is taken for an old id. An older controller does not recognise the receipts.

**Checked.** An independent reader sent a late copy of every request of those nights to an empty store, and no sound changed. In a
counter from 1 to 30,000,000, 26 pairs of ids share a receipt, and the closest are 836,501 apart. A client that used such a pair
had its second request refused, or for one content in 127 acknowledged and not carried out. Now it plays, under an alias, while the log
has the first (`Term::inner_id`, `Words.ANewRequestIsNotAcknowledgedFromTheReceiptOfAnIdThatLooksTheSame`). Once the log has lost the first, its 44 bits are
all that is left, and a new id cannot be told from a reused one. An acknowledged request with up to three receivers now keeps 54 bits, in place of its count,
which goes into three unused values of the outcome (`Words.ANewIdThatLooksLikeAnAcknowledgedOnePlays*`). A controller from before that reads such a receipt as a bare key.
For other requests it was mended later, by [a seal](bug-receipt-keeps-too-few-bits.md): an entry has no more room, and a device of an older build refuses a table with a new field.

## While all its receivers are away

**Seen.** The store was lost while a recall's only receiver was cut off. The scene was then saved with another receiver in it, and
a late copy of the recall switched that one.

**Cause.** The log had nothing to tell the newcomer, and no device that could be heard knew the id.

**Fix.** When a recall is accepted, up to two devices outside it are given a mark of it (`Term::mark_recall`). A marked recall that no heard
receiver remembers is `unavailable` while any receiver is unheard. Holding back every recall of such a scene would let one absent
receiver stop it (R11), and telling every receiver would cost a table for each of them at each recall.

**Test.** `ARecallBeforeItsSceneGrew.DoesNotRunAtARackThatJoinedWhileTheStoreWasLostAndTheOldRackAway`.
`DoesNotHoldUpANewRecallWhileTheOldRackIsAway` guards the other side.

**Cost.** Each recall writes one more table on up to two devices, and takes a place in their archives. These have no outputs, if any such
can be reached. A retry whose first try left only its mark waits for every receiver, though a new id does not. No format changes.

## While the keepers of its mark are away too

**Seen.** The copy still ran if those two devices were unheard as well. A late copy of a save had no mark at all, and took the newcomer out of the scene.

**Cause.** Any two devices could be the keepers, so a new leader could not know whom to wait for.

**Fix.** The keepers are five devices that follow from the show, and they mark saves and deletions too (`Term::mark_scene_request`).
A receiver that joins a scene after its first request, or while most keepers are unheard, keeps a mark of that. Only such a scene can be
harmed by a late copy, and a request for it waits until all receivers or most keepers are heard.

**Test.** `ARecallBeforeItsSceneGrew.DoesNotRunAtTheNewRackWhileTheKeeperOfItsMarkIsAwayToo` and `ALateCopyOfItsSave*`, and
`Words.ALateRecallDoesNotRunAtTheOnlyRackThatNeverHeardOfIt`. `Words.ASceneThatNeverGrew*` guards the other side.

**Cost.** One more table on up to five devices for each scene request. After a controller starts, a scene that has grown is `unavailable`
while a receiver and most keepers are all unheard. A keeper with outputs holds only the last 64 marks, outside its archive: a first try
that let them in pushed out its own receipts, and `LateRetries` failed.

If most keepers were away for the first try, the copy still ran: see [bug-late-recall-while-its-keepers-are-away](bug-late-recall-while-its-keepers-are-away.md).
A retry that an unheard receiver may have taken stays `unavailable` until that is heard.
