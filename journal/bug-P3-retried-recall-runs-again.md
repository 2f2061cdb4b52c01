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
had its second request refused, or for one content in 127 acknowledged and not carried out. Now it is always refused while the log
has the first (`Words.ANewRequestIsNotAcknowledgedFromTheReceiptOfAnIdThatLooksTheSame`). It should play, and that is still open.

## While all its receivers are away

**Open.** If the store is lost while all of a recall's receivers are away, its late copy switches a receiver that has joined the scene since.

**Tried.** Up to two devices outside a recall keep a mark of it, and a marked recall that no heard receiver remembers is `unavailable`
while any receiver is unheard. That mended the case and broke no test that was run, but fails if the keepers of the mark are away too.
It is not merged: that needed every routing case to pass, and K8 fails, as it does without it.
