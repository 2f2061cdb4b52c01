# A late retry undid an apply, or gave way to the save of any scene

**Seen.** One rack had missed a request, and the store had lost it. The retry then undid a later apply there. A recall's retry was `superseded` if any other scene had been saved.

**Found by.** A review.

**Cause.** A retry is compared with the rack's receipts. A version of the show left none, and a save's did not name its scene.

**Fix.** A version that patches outputs leaves a receipt of those. The receipt of a save or a deletion has its scene's key.

**Test.** `AHalfTakenRequest.*`.

**Cost.** A receipt has one more field, which earlier builds pass on unread.
