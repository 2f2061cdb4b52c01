# A request that had been open for long ran twice

**Seen.** After 4,300 changes of gain, a withdrawn recall was armed anew and switched, and an old pending patch undid a later one.

**Found by.** An independent test of the control plane, on installed nodes.

**Cause.** Receipts aged from their arrival. One that had been open for 4,224 requests was erased as it closed, so the leader took the client's retry for a new request.
A request that one receiver had finished and forgotten, while another kept it pending, also ran again after a lost store.

**Fix.** A receipt records when it ended, and ages from then. A retry is `superseded` at a receiver whose oldest receipt is later than the request.

**Cost.** About ten bytes in each receipt. By the wire format, earlier builds keep the field and ignore it.

**Test.** `OneTable.AReceiptThatWasOpenForLongIsKeptAsLongAsAnyOtherOnceItCloses`, `LateRetries.DoNotRunAgainAtARackThatHasForgottenWhatAnotherStillWaitsFor`.
