# Changed tests and checker rules: last words

Reviewed by a reader who did not write them.

| Change | Verdict |
|---|---|
| `Recovery.ARetryTakesEffectOnce...` and `LateRetries` expect `acknowledged` | Right: that was the first word. What plays is still checked. |
| `Admitting.WhatWasAcceptedBeforeReconciling...` expects `refused` | Right: nothing of it took effect. The reason and the routes are still checked. |
| `Armed.ALateRetryOfAWithdrawal...` cuts two racks, and expects `superseded` | Right: two racks took it. The path that the cut avoids has a test of its own. |
| `Admitting.TheStoreKeepsOnlyTheLatestRefusals` counts pages apart | As strict: each count has a bound. The new one caught a trial change that gave receipts to too many devices. |
| The checker takes no step for a request with no order, and judges a refused recall once | It allows fewer sounds than before. Read, and nothing planted. |
| The checker excuses a retry if an armed change fell due between its tries | Laxer, as it already was for any other request between them. Read, and nothing planted. |
| `ack` excuses an armed swap or delay that met a change close to its time | With the old fault planted in the controller, `play`, `gaps` and `ack` all still break. |
| The door records a delayed refusal before a later save, and an edit under its present names | Needed for retries. The checker would not notice a new request that was accepted under an old name. Read, and nothing planted. |
