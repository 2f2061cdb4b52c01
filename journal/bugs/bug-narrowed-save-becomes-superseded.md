# An acknowledged save became superseded after three lost stores

**Seen.** A scene was saved while a receiver that was not in it was unheard. The store was lost, and the retry was acknowledged by the scene's one receiver. Its stream was renamed twice, and the store was lost again. A late copy was `superseded`.

**Found by.** The check of the promises.

**Cause.** The receipt kept the first try's count of two receivers. With its names gone, the copy looked like a request that had reached only one of them.

**Fix.** A retry that needs fewer receivers, all of which have met it, leaves a mark with the new count beside their receipts.

**Test.** `Words.ASaveWhoseFirstTryWentToAnUnheardRackTooKeepsItsWordOnceItsNamesHaveGone`.

**Cost.** One more entry in those tables, which an earlier build takes for some other request's refusal.
